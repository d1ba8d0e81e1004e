package host

// A Step is a short piece of work that is run once, by the thread that offered it or by that thread's helper.
type Step func(byHelper bool)

// A Helped thread gets help with a round that has many last tasks. Only real ones do.
type Helped interface {
	// WantsHelp reports whether the last task that is running should Offer its costly part.
	WantsHelp() bool
	// Offer has the step begun before the next round's last tasks. It must follow a WantsHelp that was true.
	Offer(*Step)
}
