package admission

import "time"

const (
	// Demand is counted by periods.
	period = 100 * time.Millisecond
	// usualPeriods is how long a usual rate remembers.
	usualPeriods = int(10 * time.Minute / period)
	// A kind has grown once it sends growth times its usual calls.
	growth = 2
)

// A demand is what one caller asks for, now and usually.
type demand struct {
	kinds   []*kind
	began   time.Duration // the period
	heldIn  slots         // when calls had to wait; a period that is over half held teaches nothing about what is usual
	overrun bool          // in this period; callers are then being slowed down, so fewer calls don't mean that fewer are wanted
	periods int           // that have taught something
}

// A kind is a caller's calls that are alike. Kinds get their usual rates first, and equal shares of what is left.
type kind struct {
	Kind
	usual    float64 // calls a second; zero for patient ones, which can wait for what is left
	offered  float64 // in this period
	sent     int     // likewise
	hadGrown bool    // in the one before
}

// hasGrown reports that this period or the last had far more calls than usual.
func (k *kind) hasGrown() bool { return k.hadGrown || k.exceeds(period) }

func (k *kind) exceeds(span time.Duration) bool {
	return k.offered > growth*k.usual*span.Seconds()
}

// A Kind is what tells one caller's kinds apart.
type Kind struct {
	writes    bool
	eventType uint8
	urgency   urgency
}

// Kind returns the call's kind. That depends on the time, since a patient call becomes hurried as its deadline nears.
func (t *Ticket) Kind(now time.Duration) Kind { return Kind{t.Writes, t.Type, t.urgency(now)} }

func (d *demand) kindOf(t *Ticket, now time.Duration) *kind {
	key := t.Kind(now)
	for _, k := range d.kinds {
		if k.Kind == key {
			return k
		}
	}
	d.kinds = append(d.kinds, &kind{Kind: key})
	return d.kinds[len(d.kinds)-1]
}

// excess returns how many more calls of a kind have been sent in this period than is usual.
func (d *demand) excess(k *kind, now time.Duration) float64 {
	return float64(k.sent) - k.usual*(now-d.began).Seconds()
}

// advance begins a new period if one is due.
func (d *demand) advance(now time.Duration) {
	if now-d.began < period {
		return
	}
	span, teaches := now-d.began, d.heldIn.share() <= 0.5 && !d.overrun && d.began != 0
	if teaches {
		d.periods = min(d.periods+1, usualPeriods)
	}
	for _, k := range d.kinds {
		if teaches && k.urgency != patient {
			k.usual += (float64(k.sent)/span.Seconds() - k.usual) / float64(d.periods)
		}
		k.hadGrown, k.offered, k.sent = k.exceeds(span) || k.hadGrown && d.overrun, 0, 0
	}
	d.began, d.heldIn, d.overrun = now, 0, false
}
