package event

import (
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"example.com/velocity/internal/platform/siphashes"
)

// TombstoneSize is the encoded size of a Tombstone.
const TombstoneSize = HashSize + 8

// A Marker makes the second keyed hash, by which an erased identifier is recognised without keeping its own.
type Marker struct{ key sipKey }

// Mark returns an identifier's second hash. A tombstone with this mark erases the identifier from every field, derived ones too.
// Only releases before 0.7 made such tombstones.
func (m Marker) Mark(identifier Hash) Hash {
	var encoded [HashSize]byte
	return m.key.hash(identifier.Append(encoded[:0]))
}

// EachMark visits the Mark of each of some encoded identifiers, in order. For many, it is several times quicker than Mark.
func (m Marker) EachMark(identifiers []byte, visit func(mark Hash)) {
	var messages siphashes.Messages
	var sums siphashes.Sums
	for len(identifiers) >= HashSize {
		count := copy(messages[:], identifiers) / HashSize
		siphashes.Sum(m.key[0], m.key[1], &messages, count, &sums)
		for i := range count {
			visit(sipResult(sums.First[i], sums.Second[i]))
		}
		identifiers = identifiers[count*HashSize:]
	}
}

// MarkIn returns the mark that erases an identifier from one field alone.
// It goes by the field's name, since an export takes it to clusters that number their fields otherwise.
func (m Marker) MarkIn(field string, identifier Hash) Hash {
	return m.Mark(identifier).Plus(fieldOffset(field))
}

// MarkInSent returns the mark that erases an identifier from every field that callers send, also from those that are declared later.
// It spares the derived fields, whose values other people share. It needs version.Fourth.
func (m Marker) MarkInSent(identifier Hash) Hash { return m.Mark(identifier).Plus(sentOffset) }

// sentOffset leaves a mark's low bits as they are. The filter goes by those, so one look finds both kinds of mark for many fields.
var sentOffset = Hash{Hi: 1}

// fieldOffset is added to a mark, so that one keyed hash of an identifier finds every kind of tombstone.
func fieldOffset(name string) Hash { return sipKey{}.hash([]byte(name)) }

// A Tombstone is all that remains of an erased identifier.
type Tombstone struct {
	Mark Hash  // from Marker.Mark or Marker.MarkIn
	At   int64 // events up to this time have lost the identifier
}

// Append adds the tombstone to a list that nothing else uses.
func (t Tombstone) Append(list TombstoneList) TombstoneList {
	return binary.LittleEndian.AppendUint64(t.Mark.Append(list), uint64(t.At))
}

// A TombstoneList is encoded tombstones, oldest first: mark (12) | time (8).
type TombstoneList []byte

// Len returns the number of tombstones.
func (l TombstoneList) Len() int { return len(l) / TombstoneSize }

// From returns the list without its first n tombstones.
func (l TombstoneList) From(n int) TombstoneList {
	return l[min(n, l.Len())*TombstoneSize : l.Len()*TombstoneSize]
}

// First returns the n oldest tombstones.
func (l TombstoneList) First(n int) TombstoneList { return l[:min(n, l.Len())*TombstoneSize] }

// Get returns a tombstone by its position.
func (l TombstoneList) Get(i int) Tombstone {
	encoded := l.From(i)
	return Tombstone{ReadHash(encoded), int64(binary.LittleEndian.Uint64(encoded[HashSize:]))}
}

// With returns a longer copy of the list.
func (l TombstoneList) With(t Tombstone) TombstoneList {
	return t.Append(slices.Clip(l))
}

// Newest returns the latest time of any tombstone, or zero.
func (l TombstoneList) Newest() (at int64) {
	for i := range l.Len() {
		at = max(at, l.Get(i).At)
	}
	return at
}

// ErasesUntil returns the time of the latest tombstone that takes the identifiers of some marks, if that is after a time.
// Otherwise it returns that time. A tombstone for every field and one for a named field overlap, so each counts for the other.
func (s Sequence) ErasesUntil(marks []Hash, fields []string, after int64) (until int64) {
	ours := map[Hash]bool{}
	for _, mark := range marks {
		ours[mark] = true
	}
	offsets := []Hash{{}, sentOffset}
	for _, name := range fields {
		offsets = append(offsets, fieldOffset(name), fieldOffset(name).Minus(sentOffset))
	}
	until = after
	for _, p := range s.pages {
		for i := 0; i < p.list.Len() && p.newest > until; i++ {
			t := p.list.Get(i)
			overlaps := func(offset Hash) bool { return ours[t.Mark.Plus(offset)] || ours[t.Mark.Minus(offset)] }
			if t.At > until && slices.ContainsFunc(offsets, overlaps) {
				until = t.At
			}
		}
	}
	return until
}

// Declared is what tombstones need to know of the fields.
type Declared struct {
	Names   []string // by number
	Derived FieldMask
	// Abandoned is for a shard that scrubs the rows in its log. The first that has an event's version counts.
	Abandoned []Abandoned
}

// Erasures finds erased identifiers in events. It never changes, and nil stands for none.
type Erasures struct {
	marker   Marker
	offsets  [MaxFields]Hash // by field number
	derived  FieldMask
	sequence Sequence
	from     int // the first of it that counts
	newest   int64

	abandoned  []abandonedRun
	undeclared []Hash // the offsets that only those have
}

// NewErasures is Sequence.Erasures for a list.
func NewErasures(marker Marker, list TombstoneList, fields Declared) *Erasures {
	return Sequence{}.With(list).Erasures(marker, 0, fields)
}

// Erasures returns those from a position on, or nil if there are none.
func (s Sequence) Erasures(marker Marker, from int, fields Declared) *Erasures {
	if from >= s.Len() {
		return nil
	}
	x := &Erasures{marker: marker, derived: fields.Derived, sequence: s, from: from}
	for number, name := range fields.Names {
		x.offsets[number] = fieldOffset(name)
	}
	for _, run := range fields.Abandoned {
		x.addAbandoned(run)
	}
	pages := s.pages[from/PageTombstones:]
	x.newest = pages[0].list.From(from % PageTombstones).Newest()
	for _, p := range pages[1:] {
		x.newest = max(x.newest, p.newest)
	}
	return x
}

// Newest returns the latest time of any of them, or zero.
func (x *Erasures) Newest() int64 {
	if x == nil {
		return 0
	}
	return x.newest
}

// Through returns how many of the sequence's tombstones there are up to the last of these.
func (x *Erasures) Through() int {
	if x == nil {
		return 0
	}
	return x.sequence.Len()
}

// From returns those from a position of the sequence on. It isn't nil even if there are none.
func (x *Erasures) From(position int) *Erasures {
	later := *x
	later.from = max(x.from, position)
	return &later
}

// Earlier returns those that the sequence has before these, or nil.
func (x *Erasures) Earlier() *Erasures { return x.part(0, x.from) }

// Before returns those before a position of the sequence, or nil.
func (x *Erasures) Before(position int) *Erasures {
	if position >= x.Through() {
		return x
	}
	return x.part(x.from, position)
}

func (x *Erasures) part(from, to int) *Erasures {
	part := x.sequence.First(to).Erasures(x.marker, from, Declared{Derived: x.derived})
	if part != nil {
		part.offsets, part.abandoned, part.undeclared = x.offsets, x.abandoned, x.undeclared
	}
	return part
}

// MarksIn yields what Marker.Mark gives for each identifier that was erased from some fields, among hashes that stand for nothing.
func (x *Erasures) MarksIn(fields FieldMask) iter.Seq[Hash] {
	return func(yield func(Hash) bool) {
		for i := x.from; i < x.sequence.Len() && fields != 0; i++ {
			mark := x.sequence.Get(i).Mark
			if !yield(mark) || fields&^x.derived != 0 && !yield(mark.Minus(sentOffset)) {
				return
			}
			for m := fields; m != 0; m &= m - 1 {
				if !yield(mark.Minus(x.offsets[m.first()])) {
					return
				}
			}
			for _, offset := range x.undeclared {
				if !yield(mark.Minus(offset)) {
					return
				}
			}
		}
	}
}

// Times returns when an identifier was erased from a field, or nil.
func (x *Erasures) Times(field uint8, identifier Hash) []int64 {
	return x.TimesOfMark(field, x.marker.Mark(identifier))
}

// TimesOfMark is Times for the identifier of which Marker.Mark gives this.
func (x *Erasures) TimesOfMark(field uint8, mark Hash) []int64 {
	return x.timesBy(mark, x.offsets[field], x.derived.Has(field))
}

func (x *Erasures) timesBy(mark, offset Hash, derived bool) []int64 {
	times := x.appendTimes(x.appendTimes(nil, mark), mark.Plus(offset))
	if derived {
		return times
	}
	return x.appendTimes(times, mark.Plus(sentOffset))
}

func (x *Erasures) appendTimes(times []int64, mark Hash) []int64 {
	var room [4]int
	for _, i := range x.sequence.index.appendPositions(room[:0], mark) {
		if x.from <= i && i < x.sequence.Len() && x.sequence.Get(i).Mark == mark {
			times = append(times, x.sequence.Get(i).At)
		}
	}
	return times
}

// TimesIn returns when any of some identifiers of an event was erased.
func (x *Erasures) TimesIn(e *Event, fields FieldMask) (times []int64) {
	for m := fields & e.Identifiers; m != 0; m &= m - 1 {
		times = append(times, x.Times(m.first(), e.Identifier(m.first()))...)
	}
	return times
}

// erasedAt returns when one of an event's identifiers was last erased, or zero.
func (x *Erasures) erasedAt(e *Event, field uint8) int64 {
	if times := x.Times(field, e.Identifier(field)); times != nil {
		return slices.Max(times)
	}
	return 0
}

// A copy is old for a tombstone that is dated at or after the earliest time of any copy of its id, and then loses the identifier.
// Each tombstone is judged by itself, since a replica may have only the earlier of two.

// between returns those of e's identifiers that have a tombstone dated from one time through another.
func (x *Erasures) between(e *Event, from, through int64) (erased FieldMask) {
	if x == nil || x.newest < from || !x.Has(e) {
		return 0
	}
	within := func(at int64) bool { return from <= at && at <= through }
	for m := e.Identifiers; m != 0; m &= m - 1 {
		if slices.ContainsFunc(x.Times(m.first(), e.Identifier(m.first())), within) {
			erased |= 1 << m.first()
		}
	}
	return erased
}

// Fields returns the fields that e must lose by its own time, which a replica can tell by itself.
func (x *Erasures) Fields(e *Event) FieldMask {
	if x == nil || e.Time > x.newest {
		return 0
	}
	return x.fields(e)
}

// fields is apart so that Fields is inlined.
//
//go:noinline
func (x *Erasures) fields(e *Event) FieldMask { return x.between(e, e.Time, math.MaxInt64) }

// LostIfSeenAt returns the fields that e must lose if its id was first seen at some earlier time.
func (x *Erasures) LostIfSeenAt(e *Event, firstSeen int64) FieldMask {
	return x.between(e, firstSeen, e.Time-1)
}

// Scrubbed returns e's encoding without the fields that it must lose, or nil if there are none.
func (x *Erasures) Scrubbed(e *Event) []byte {
	if erased := x.storedFields(e); erased != 0 {
		return e.without(erased)
	}
	return nil
}

func (e *Event) without(fields FieldMask) []byte {
	return append(e.appendUpToID(make([]byte, 0, len(e.raw)), ^fields), e.raw[e.idAt:]...)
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
		last = max(last, e.Erasures.erasedAt(e, m.first()))
	}
	return last
}
