package inline

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
)

// A Shipment takes records from a job that scans the runs to the workers. It has no pointer for each record, and keeps each
// share's apart, so a worker reads only its own. It can be used again once the workers have finished with it.
type Shipment struct {
	under   *Setting
	workers int
	keys    []lot // by share
	members lot   // a member's hash doesn't say whose it is
	// The range of keys is one of so many equal ones.
	ranges int64

	taken []struct{ keys, members int } // by share, in bytes
}

// A lot is records in the order of their keys. Each follows its key and its length (4).
type lot struct {
	bytes []byte
	count int
	room  int64 // that they would take in a table
}

const shippedHead = event.HashSize + 4

func (l *lot) add(key event.Hash, sum []byte) {
	l.bytes = append(binary.LittleEndian.AppendUint32(key.Append(l.bytes), uint32(len(sum))), sum...)
	l.count, l.room = l.count+1, l.room+roomFor(sum)
}

// at returns the record that begins at a byte, and where the next begins.
func (l *lot) at(from int) (_ event.Hash, sum []byte, next int) {
	head := l.bytes[from : from+shippedHead]
	next = from + shippedHead + int(binary.LittleEndian.Uint32(head[event.HashSize:]))
	return event.ReadHash(head), l.bytes[from+shippedHead : next], next
}

func (l lot) all() iter.Seq2[event.Hash, []byte] {
	return func(yield func(event.Hash, []byte) bool) {
		for at := 0; at < len(l.bytes); {
			key, sum, next := l.at(at)
			if at = next; !yield(key, sum) {
				return
			}
		}
	}
}

// Begin empties the shipment, for one of so many equal ranges of keys.
func (s *Shipment) Begin(under *Setting, workers int, ranges int64) {
	if s.keys == nil {
		s.keys = make([]lot, sharesPerWorker*workers)
		s.taken = slices.Grow(s.taken, len(s.keys))[:len(s.keys)]
	}
	for i := range s.keys {
		s.keys[i] = lot{bytes: s.keys[i].bytes[:0]}
	}
	clear(s.taken)
	s.under, s.workers, s.members, s.ranges = under, workers, lot{bytes: s.members.bytes[:0]}, ranges
}

// AddKey is a runs.Visitor.
func (s *Shipment) AddKey(key event.Hash, _ *record.Shape, sum []byte) error {
	share, _ := s.under.shareOf(key, s.workers)
	s.keys[share].add(key, sum)
	return nil
}

// AddMember is a runs.Visitor.
func (s *Shipment) AddMember(member event.Hash, _ *record.Shape, sum []byte) error {
	s.members.add(member, sum)
	return nil
}

// roomFor returns about how much of a Setting's Memory a record takes.
func roomFor(record []byte) int64 {
	const inIndex = 12
	place := int64(classFor(recordAt + len(record)).size())
	return place + place/unusedShare + inIndex
}

// KeepLatest leaves the keys with the latest events that fit in some room. Each share gives up a like part of its own.
func (s *Shipment) KeepLatest(room int64) {
	var needed int64
	for _, l := range s.keys {
		needed += l.room
	}
	for i := 0; i < len(s.keys) && needed > room; i++ {
		s.keys[i].keepLatest(s.keys[i].room * room / needed)
	}
}

func (l *lot) keepLatest(room int64) {
	type size struct{ newest, room int64 }
	sizes, all := make([]size, 0, l.count), l.all()
	for _, sum := range all {
		sizes = append(sizes, size{record.Newest(sum), roomFor(sum)})
	}
	slices.SortFunc(sizes, func(a, b size) int { return cmp.Compare(b.newest, a.newest) })
	var edge, atEdge int64 // the latest time of which some don't fit, and the room for those
	for i := 0; i < len(sizes) && room >= 0; i++ {
		if i == 0 || sizes[i].newest != edge {
			edge, atEdge = sizes[i].newest, room
		}
		room -= sizes[i].room
	}
	*l = lot{bytes: l.bytes[:0]}
	for key, sum := range all { // it writes no further than it has read
		newest := record.Newest(sum)
		if newest == edge {
			atEdge -= roomFor(sum)
		}
		if newest > edge || newest == edge && atEdge >= 0 {
			l.add(key, sum)
		}
	}
}

// Longest returns the bytes of the share that has the most to go through.
func (s *Shipment) Longest() int {
	longest := len(s.members.bytes)
	for _, l := range s.keys {
		longest = max(longest, len(l.bytes))
	}
	return longest
}

// perPart returns about how many of a share's keys each part of its table would get from all the ranges.
func (s *Shipment) perPart(share int) int {
	return int(int64(s.keys[share].count) * s.ranges >> partBits)
}

// A shipped record is valid until its shipment is begun again.
type shipped struct {
	key    event.Hash
	record []byte
}

// shippedAtOnce records have their cache misses under way together.
const shippedAtOnce = 32

// unload visits a lot's records from some byte, a few at a time, until it has come to another. It returns where it has stopped.
func (l *lot) unload(from, to int, visit func([]shipped)) int {
	var some [shippedAtOnce]shipped
	for to = min(to, len(l.bytes)); from < to; {
		count := 0
		for ; count < len(some) && from < to; count++ {
			some[count].key, some[count].record, from = l.at(from)
		}
		visit(some[:count])
	}
	return from
}
