package tally

import (
	"math"

	"example.com/velocity/internal/feature"
)

// Never is the latest time of a member that has no event.
const Never = math.MinInt64

// A Copy is a logged fact, with the features on which it is the copy that stands for its event.
type Copy struct {
	feature.Fact
	Wins uint8
}

// Near reports whether copies of an id at these two times are one event.
func Near(a, b, idMemory int64) bool { return max(a, b)-min(a, b) <= idMemory }

// Redundant reports whether forgetting c can change no figure, now or after any further copy, as long as two other
// copies of its id are kept. Without that, an id sent again and again with a new time would make its key ever slower.
func (c *Copy) Redundant(earlier, later *feature.Fact, idMemory int64) bool {
	return c.Wins == 0 && c.Counts&^(earlier.Counts&later.Counts) == 0 &&
		earlier.Time < c.Time && c.Time < later.Time && Near(earlier.Time, later.Time, idMemory)
}

// A Prior is what the log so far means for one more fact.
type Prior struct {
	// Latest has, for each distinct feature that counts the fact, a time in the latest bucket of its member.
	Latest [feature.FamilySize]int64
	// Oldest and Newest bound the times of the id's copies, the fact's own included.
	Oldest, Newest int64
	// Seen has the features that count a copy of the same event already.
	Seen uint8
}

var noMembers = [...]int64{Never, Never, Never, Never, Never, Never, Never, Never}

// NoMembers reports whether none of the fact's members has an event.
func (p *Prior) NoMembers() bool { return p.Latest == noMembers }

// Reset makes p the prior of fact in an empty log.
func (p *Prior) Reset(fact *feature.Fact) {
	p.Latest = noMembers
	p.Oldest, p.Newest, p.Seen = fact.Time, fact.Time, 0
}

// Observe takes in logged copies of fact's id. Observing one twice changes nothing.
func (p *Prior) Observe(fact *feature.Fact, copies []Copy, idMemory int64) {
	for i := range copies {
		c := &copies[i]
		p.Oldest, p.Newest = min(p.Oldest, c.Time), max(p.Newest, c.Time)
		if Near(c.Time, fact.Time, idMemory) {
			p.Seen |= c.Counts
		}
	}
}

// Spread reports whether the id's copies lie so far apart that they may be several events.
func (p *Prior) Spread(idMemory int64) bool { return !Near(p.Oldest, p.Newest, idMemory) }

// Bridges reports whether the fact, with this time and mask, may join two events that were each counted.
func (p *Prior) Bridges(time int64, counts uint8, idMemory int64) bool {
	return p.Seen&counts != 0 && p.Spread(idMemory) && p.Oldest < time && time < p.Newest
}

// Present returns the distinct features whose window holds the fact's member.
func (p *Prior) Present(w *Window) (mask uint8) {
	for m := w.Distinct; m != 0; m &= m - 1 {
		if f := First(w.Family, m); p.Latest[f.Bit] >= w.Starts[f.Bit] {
			mask |= 1 << f.Bit
		}
	}
	return mask
}

// Included returns the features whose window counts fact's event through one of copies, which all have its id.
func Included(w *Window, fact *feature.Fact, copies []Copy, idMemory int64) (mask uint8) {
	if len(copies) == 0 {
		return 0
	}
	for m := fact.Counts; m != 0; m &= m - 1 {
		f := First(w.Family, m)
		from, to := chain(fact.Time, 1<<f.Bit, copies, idMemory)
		for i := range copies {
			if c := &copies[i]; c.Time >= max(from, w.Starts[f.Bit]) && c.Time <= to {
				mask |= c.Wins & (1 << f.Bit)
			}
		}
	}
	return mask
}

// chain returns the first and last time of the copies that are one event, on one feature, with a copy at time.
func chain(time int64, bit uint8, copies []Copy, idMemory int64) (from, to int64) {
	from, to = time, time
	for grew := true; grew; {
		grew = false
		for i := range copies {
			c := &copies[i]
			if c.Counts&bit != 0 && (c.Time < from || c.Time > to) && c.Time >= from-idMemory && c.Time <= to+idMemory {
				from, to, grew = min(from, c.Time), max(to, c.Time), true
			}
		}
	}
	return from, to
}
