package ids

import (
	"math"
	"math/bits"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// An id file lists the log entries that have an id's first few copies under the id's Key. Any more are listed under names,
// one for each key and stretch of time, so that one more copy has no reason to read those on other keys, or of other events.
// These two marks stand among the entries.
const (
	// ByKey says that the id has such names.
	ByKey = math.MaxUint64
	// Complete says that a name's list takes the place of those in earlier files.
	Complete = 0
)

// Key returns what an id is listed under. Ids that share one only cost each other a read of the log, whose rows have them whole.
func Key(id event.Hash) event.Hash { return event.Hash{Hi: id.Hi} }

// asName tells a name from any Key.
func asName(h event.Hash) event.Hash { return event.Hash{Hi: h.Hi, Lo: h.Lo | 1} }

// earliestName returns the name for the copy of an id with the earliest time, if that isn't among the first few.
func earliestName(id event.Hash) event.Hash { return asName(id.Combine(id)) }

// LaterName returns the name for a sample of an id's copies after the first few: those that begin and end each file's share,
// and the earliest so far. Only a recall reads it, so that it still finds an early copy once the first few have left the log.
func LaterName(id event.Hash) event.Hash { return asName(id.Combine(earliestName(id))) }

// A stem gives the names of an id's copies on one key. Each is for a stretch: a numbered time as long as the key's id memory.
type stem struct {
	hash  event.Hash
	group *feature.Group
}

// stemOf returns that of an event on the key of one of its changes. An erasure doesn't alter it.
func stemOf(e *event.Event, c *record.Change) stem {
	f := c.Shape.Group
	return stem{e.Copy.ID().Combine(f.KeyAfter(e, 0)), f}
}

// stretchAt counts all time before 1970 as part of the first stretch, since no event is so old.
func (s stem) stretchAt(time int64) int64 { return max(time, 0) / s.group.IDMemory }

func (s stem) name(stretch int64) event.Hash {
	return asName(s.hash.Plus(event.Hash{Hi: uint64(stretch)}).Combine(event.Hash{}))
}

// NameOf returns the name that may list an event, on the key of one of its changes.
func NameOf(e *event.Event, c *record.Change) event.Hash {
	s := stemOf(e, c)
	return s.name(s.stretchAt(e.Time))
}

// Names are those of some consecutive stretches.
type Names struct {
	stem
	first, last int64
}

// NamesNear returns those that list an event's other copies, on the key of one of its changes and within its id memory.
func NamesNear(e *event.Event, c *record.Change) Names {
	return stemOf(e, c).near(e.Time, e.Time)
}

// NamesAt is NamesNear for only the copies that have the event's time.
func NamesAt(e *event.Event, c *record.Change) Names {
	s := stemOf(e, c)
	return Names{s, s.stretchAt(e.Time), s.stretchAt(e.Time)}
}

// Reaching returns them, and any later ones that list copies within the id memory of a time.
func (n Names) Reaching(time int64) Names {
	n.last = max(n.last, n.near(time, time).last)
	return n
}

// near returns the names within the id memory of some times.
func (s stem) near(first, last int64) Names {
	return Names{s, s.stretchAt(first - s.group.IDMemory), s.stretchAt(last + s.group.IDMemory)}
}

// need returns the copies that they may list.
func (n Names) need() Need {
	return Need{n.first * n.group.IDMemory, (n.last+1)*n.group.IDMemory - 1, n.group.Since}
}

// Sought is an id whose older copies are needed: those under its Key, and if it has names, those under some.
type Sought struct {
	ID    event.Hash
	Need  Need
	Names []Names
}

// SoughtNear seeks an id's copies wherever some names may list them.
func SoughtNear(id event.Hash, names ...Names) Sought {
	need := noCopies
	for _, n := range names {
		need = need.With(n.need())
	}
	return Sought{id, need, names}
}

// EachName visits those names, and that of the id's earliest copy.
func (s *Sought) EachName(visit func(name event.Hash, need Need)) {
	visit(earliestName(s.ID), AllCopies)
	for _, names := range s.Names {
		for stretch := names.first; stretch <= names.last; stretch++ {
			visit(names.name(stretch), Names{names.stem, stretch, stretch}.need())
		}
	}
}

// Found answers a Sought.
type Found struct {
	// Copies are in the order of the log, and may be more than were needed.
	Copies []Copy
	// Met includes the need. Every such copy that is listed under the id's Key is there.
	Met Need
	// HasNames says that others of them may be listed by name.
	HasNames bool
}

// EachRow visits the copies.
func (f *Found) EachRow(visit func(*event.Row)) {
	var row event.Row
	for _, c := range f.Copies {
		_, _ = row.Decode(c.Row) // it has been decoded before
		visit(&row)
	}
}

// A nameSet has a bit for each name, in a word for each 64 stretches of a stem.
type nameSet map[event.Hash]uint64

func (set nameSet) put(s stem, stretch int64) { set[s.name(stretch/64)] |= 1 << (stretch % 64) }

func (set nameSet) has(s stem, stretch int64) bool {
	return set[s.name(stretch/64)]>>(stretch%64)&1 != 0
}

// firstWithout returns the first stretch from one on whose name isn't in the set.
func (set nameSet) firstWithout(s stem, from int64) int64 {
	for {
		if lacking := ^set[s.name(from/64)] >> (from % 64); lacking != 0 {
			return from + int64(bits.TrailingZeros64(lacking))
		}
		from += 64 - from%64
	}
}

// add puts in some names, and appends those that are new.
func (set nameSet) add(dst []Names, n Names) []Names {
	for next := set.firstWithout(n.stem, n.first); next <= n.last; next = set.firstWithout(n.stem, next) {
		set.put(n.stem, next)
		if last := len(dst) - 1; last >= 0 && dst[last].stem == n.stem && dst[last].last == next-1 {
			dst[last].last = next
		} else {
			dst = append(dst, Names{n.stem, next, next})
		}
	}
	return dst
}
