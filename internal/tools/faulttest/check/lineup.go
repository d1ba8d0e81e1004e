package check

import (
	"fmt"
	"slices"

	"example.com/velocity/internal/tools/faulttest/record"
	"example.com/velocity/internal/tools/faulttest/rules"
)

// A lineup is the judgement of a feature that picks some events: the newest ones, or an extreme.
type lineup struct {
	feature *rules.Feature
	op      *record.Op
	events  []entrant
}

// An entrant is one id, with the times that it may have.
type entrant struct {
	copies           []knownCopy
	certain          bool
	earliest, latest int64
}

func (l *lineup) add(copies []knownCopy, certain bool) {
	if copies, certain = standing(copies, certain); len(copies) == 0 {
		return
	}
	e := entrant{slices.Clone(copies), certain, copies[0].earliest, copies[0].latest}
	for _, c := range copies {
		e.earliest, e.latest = min(e.earliest, c.earliest), max(e.latest, c.latest)
	}
	l.events = append(l.events, e)
}

func (l *lineup) String() string {
	return fmt.Sprintf("no such value, from %d events that it must have and %d that it may", l.certain(), len(l.events))
}

func (l *lineup) certain() (events int) {
	for _, e := range l.events {
		if e.certain {
			events++
		}
	}
	return events
}

func (l *lineup) allows(value *int64) bool {
	switch f := l.feature; {
	case value == nil:
		return l.certain() < max(f.Nth, 1)
	case f.Same != "":
		return l.allowsSame(*value)
	case f.Last != "":
		return l.allowsLast(*value)
	}
	return l.allowsExtreme(*value)
}

// newer returns how many other events are surely newer than one with some times, and how many may be. Ties may fall either way.
// It counts no further than the feature looks.
func (l *lineup) newer(event int, earliest, latest int64) (least, most int) {
	for i, other := range l.events {
		if i != event && other.latest >= earliest {
			most++
		}
		if i != event && other.certain && other.earliest > latest {
			if least++; least > l.feature.Nth+l.feature.OfLast {
				break
			}
		}
	}
	return least, most
}

func (l *lineup) allowsLast(value int64) bool {
	for i, e := range l.events {
		for _, c := range e.copies {
			if c.amount != value {
				continue
			}
			if least, most := l.newer(i, c.earliest, c.latest); least < max(l.feature.Nth, 1) && l.feature.Nth <= most+1 {
				return true
			}
		}
	}
	return false
}

func (l *lineup) allowsSame(value int64) bool {
	var low, high int64
	differs := func(c knownCopy) bool { return c.member != l.op.Fields[l.feature.Same] }
	for i, e := range l.events {
		if !slices.ContainsFunc(e.copies, func(c knownCopy) bool { return !differs(c) }) {
			continue
		}
		least, most := l.newer(i, e.earliest, e.latest)
		if least < l.feature.OfLast {
			high++
		}
		if most < l.feature.OfLast && e.certain && !slices.ContainsFunc(e.copies, differs) {
			low++
		}
	}
	return low <= value && value <= min(high, int64(l.feature.OfLast))
}

// allowsExtreme requires that some copy has the value, and that no certain event beats it with all of its copies.
func (l *lineup) allowsExtreme(value int64) (found bool) {
	greatestWins := l.feature.Max != "" || l.feature.FirstSeen
	for _, e := range l.events {
		beats := e.certain
		for _, c := range e.copies {
			least, most := c.amount, c.amount
			if l.feature.Number() == "" { // milliseconds ago
				least, most = max(l.op.AsOf-c.latest, 0), max(l.op.AsOf-c.earliest, 0)
			}
			found = found || least <= value && value <= most
			beats = beats && (greatestWins && least > value || !greatestWins && most < value)
		}
		if beats {
			return false
		}
	}
	return found
}
