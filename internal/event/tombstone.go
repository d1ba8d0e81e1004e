package event

import (
	"encoding/binary"
	"slices"
)

const tombstoneSize = HashSize + 8

// A Marker makes the second keyed hash, by which an erased identifier is recognised without keeping its own.
type Marker struct{ key sipKey }

// Mark returns an identifier's second hash.
func (m Marker) Mark(identifier Hash) Hash {
	var encoded [HashSize]byte
	return m.key.hash(identifier.Append(encoded[:0]))
}

// A Tombstone is all that remains of an erased identifier.
type Tombstone struct {
	Mark Hash
	At   int64 // events up to this time have lost the identifier
}

// A TombstoneList is encoded tombstones, oldest first: mark (12) | time (8). It only ever grows.
type TombstoneList []byte

// Len returns the number of tombstones.
func (l TombstoneList) Len() int { return len(l) / tombstoneSize }

// From returns the list without its first n tombstones.
func (l TombstoneList) From(n int) TombstoneList {
	return l[min(n, l.Len())*tombstoneSize : l.Len()*tombstoneSize]
}

// Get returns a tombstone by its position.
func (l TombstoneList) Get(i int) Tombstone {
	encoded := l.From(i)
	return Tombstone{ReadHash(encoded), int64(binary.LittleEndian.Uint64(encoded[HashSize:]))}
}

// With returns a longer copy of the list.
func (l TombstoneList) With(t Tombstone) TombstoneList {
	return binary.LittleEndian.AppendUint64(t.Mark.Append(slices.Clip(l)), uint64(t.At))
}

// Erasures finds erased identifiers in events. It never changes, and nil stands for none.
type Erasures struct {
	marker Marker
	times  map[Hash][]int64 // by mark, in ascending order
	marks  []Hash
	newest int64
	filter [1 << 10]uint64 // a bit for each mark's low 16 bits, which spares most look-ups the map
}

// NewErasures indexes a list. It returns nil for an empty one.
func NewErasures(marker Marker, list TombstoneList) *Erasures {
	if list.Len() == 0 {
		return nil
	}
	x := &Erasures{marker: marker, times: make(map[Hash][]int64, list.Len())}
	for i := range list.Len() {
		t := list.Get(i)
		x.times[t.Mark], x.marks, x.newest = append(x.times[t.Mark], t.At), append(x.marks, t.Mark), max(x.newest, t.At)
		slices.Sort(x.times[t.Mark])
		x.filter[uint16(t.Mark.Lo)/64] |= 1 << (t.Mark.Lo % 64)
	}
	return x
}

// Marks returns the tombstones' hashes.
func (x *Erasures) Marks() []Hash { return x.marks }

// Times returns when an identifier was erased, in ascending order.
func (x *Erasures) Times(identifier Hash) []int64 {
	mark := x.marker.Mark(identifier)
	if x.filter[uint16(mark.Lo)/64]>>(mark.Lo%64)&1 == 0 {
		return nil
	}
	return x.times[mark]
}

// TimesIn returns when any of some identifiers of an event was erased.
func (x *Erasures) TimesIn(e *Event, fields FieldMask) (times []int64) {
	for m := fields & e.Identifiers; m != 0; m &= m - 1 {
		times = append(times, x.Times(e.Identifier(m.first()))...)
	}
	return times
}

// erasedAt returns when an identifier was last erased, or zero.
func (x *Erasures) erasedAt(identifier Hash) int64 {
	if times := x.Times(identifier); times != nil {
		return times[len(times)-1]
	}
	return 0
}

// Fields returns the fields that e must lose: the identifiers that were erased at or after its time.
func (x *Erasures) Fields(e *Event) FieldMask {
	if x == nil || e.Time > x.newest {
		return 0
	}
	return x.fields(e)
}

func (x *Erasures) fields(e *Event) (erased FieldMask) {
	for m := e.Identifiers; m != 0; m &= m - 1 {
		if at := x.erasedAt(e.Identifier(m.first())); at != 0 && e.Time <= at {
			erased |= 1 << m.first()
		}
	}
	return erased
}

// Scrubbed returns e's encoding without the fields that it must lose, or nil if there are none. Its CopyID stays the same.
func (x *Erasures) Scrubbed(e *Event) []byte {
	if erased := x.Fields(e); erased != 0 {
		return e.without(erased)
	}
	return nil
}

func (e *Event) without(fields FieldMask) []byte {
	slim := e.AppendSlim(make([]byte, 0, len(e.raw)), ^fields)
	return append(slim[:len(slim)-1], e.raw[e.idAt:]...) // the id takes the place of an empty one
}

// Scrub points e at a copy without the fields that it must lose, if there are any, and has its keys follow the erasures.
func (x *Erasures) Scrub(e *Event) {
	if scrubbed := x.Scrubbed(e); scrubbed != nil {
		_ = e.Decode(scrubbed) // it was just encoded
	}
	e.Erasures = x
}

// LastErasure returns when any of some identifiers of the event was last erased, or zero.
// A key includes it, so an erasure starts the key afresh without waiting for its old figures to be removed.
func (e *Event) LastErasure(fields FieldMask) int64 {
	if e.Erasures == nil {
		return 0
	}
	return e.lastErasure(fields)
}

func (e *Event) lastErasure(fields FieldMask) (last int64) {
	for m := fields & e.Identifiers; m != 0; m &= m - 1 {
		last = max(last, e.Erasures.erasedAt(e.Identifier(m.first())))
	}
	return last
}
