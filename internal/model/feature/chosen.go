package feature

// A call may choose part of a feature's declared window. That needs nothing stored: the part is some of the window's buckets,
// and the id memory that covers the whole window covers any part of it.

// MaxChosen is how many windows one call can choose.
const MaxChosen = 16

// NoEnd is the end of a chosen window that has none. It is in the year 2100, which a record's seconds can still hold.
const NoEnd int64 = 4102444800 * Second

// A BoundKind says how to read a Bound.
type BoundKind uint8

// The kinds.
const (
	Unbounded  BoundKind = iota
	AtTime               // Unix milliseconds
	BeforeAsOf           // so many milliseconds before the call's as_of
)

// A Bound is one end of a chosen window.
type Bound struct {
	Kind   BoundKind
	Millis int64
}

// at returns the bound's time, from 1970 to NoEnd.
func (b Bound) at(asOf int64) int64 {
	switch b.Kind {
	case AtTime:
		return min(max(b.Millis, 0), NoEnd)
	case BeforeAsOf:
		return asOf - min(max(b.Millis, 0), asOf)
	}
	return NoEnd
}

// A Choice is a window that a call has chosen.
type Choice struct {
	Feature  int // by its Index
	From, To Bound
}

// IsEmpty reports that the choice ends before it has begun.
func (c *Choice) IsEmpty(asOf int64) bool { return c.To.at(asOf) <= c.From.at(asOf) }

// A Span is the event times from From on, and before To.
type Span struct{ From, To int64 }

// Has reports whether a time is in the span.
func (s Span) Has(time int64) bool { return s.From <= time && time < s.To }

// Span returns the whole buckets of a feature that the choice reaches into.
func (c *Choice) Span(f *Feature, asOf int64) Span {
	return Span{f.BucketStart(c.From.at(asOf)), min(f.BucketStart(c.To.at(asOf)+f.Bucket-1), NoEnd)}
}

// WhyNotChosen says why no call can choose part of the feature's window, with or without an end. It is empty if one can.
func (f *Feature) WhyNotChosen(hasEnd bool) string {
	switch {
	case f.ResetOn != nil:
		return "it has reset_on"
	case f.IsLifetime:
		return "its window is " + LifetimeWindow
	case f.Kind.IsRecent():
		return "it has " + f.Kind.Key()
	case hasEnd && f.Kind == Distinct:
		return "a distinct count keeps only each member's latest event, so its window can't have a to"
	}
	return ""
}
