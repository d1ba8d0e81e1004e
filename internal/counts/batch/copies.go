package batch

import (
	"encoding/binary"
	"math/bits"

	"example.com/velocity/internal/counts/tally"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
)

// Where the fields of a stored copy are. Its operands that aren't zero follow them.
const (
	timeAt     = event.HashSize
	senderAt   = timeAt + 8
	countsAt   = senderAt + 4
	winsAt     = countsAt + 1
	talliedAt  = winsAt + 1 // wins, without the distinct features in which it isn't its member's latest; small keys only
	presentAt  = talliedAt + 1
	operandsAt = presentAt + 1
)

// A stored is an encoded list of copies, in which those of one id are neighbours. Most methods are about its first copy.
// Fields have fixed places, so that reads and recomputes work on the bytes, and seldom decode a copy.
// Iterate with: for c := list; len(c) > 0; c = c.rest().
type stored []byte

func storedSize(fact *feature.Fact) int {
	size := operandsAt
	for i := range fact.Operands {
		if fact.Operands[i] != (event.Hash{}) {
			size += event.HashSize
		}
	}
	return size
}

func appendCopy(dst stored, fact *feature.Fact, wins uint8) stored {
	dst = binary.LittleEndian.AppendUint64(fact.ID.Append(dst), uint64(fact.Time))
	dst = append(binary.LittleEndian.AppendUint32(dst, uint32(fact.Sender)), fact.Counts, wins, 0, 0)
	present := len(dst) - 1
	for i := range fact.Operands {
		if operand := fact.Operands[i]; operand != (event.Hash{}) {
			dst[present] |= 1 << i
			dst = operand.Append(dst)
		}
	}
	return dst
}

func (c stored) size() int      { return operandsAt + event.HashSize*bits.OnesCount8(c[presentAt]) }
func (c stored) first() stored  { return c[:c.size()] }
func (c stored) rest() stored   { return c[c.size():] }
func (c stored) id() event.Hash { return event.ReadHash(c) }
func (c stored) time() int64    { return int64(binary.LittleEndian.Uint64(c[timeAt:])) }

func (c stored) operand(i uint8) event.Hash {
	if c[presentAt]>>i&1 == 0 {
		return event.Hash{}
	}
	return event.ReadHash(c[operandsAt+event.HashSize*bits.OnesCount8(c[presentAt]&(1<<i-1)):])
}

func (c stored) decode(into *tally.Copy) {
	into.ID, into.Time, into.Sender = c.id(), c.time(), event.Sender(binary.LittleEndian.Uint32(c[senderAt:]))
	into.Counts, into.Wins = c[countsAt], c[winsAt]
	for i := range into.Operands {
		into.Operands[i] = c.operand(uint8(i))
	}
}

// wellFormed reports whether the list is whole copies that name only the family's features.
func (c stored) wellFormed(family *feature.Family) bool {
	var masks uint8
	for ; len(c) >= operandsAt && len(c) >= c.size(); c = c.rest() {
		masks |= c[countsAt] | c[winsAt] | c[talliedAt]
	}
	return len(c) == 0 && masks&^tally.All(family) == 0
}

// find returns where the copies of an id start and end in the list.
func (c stored) find(id event.Hash) (from, to int) {
	for from < len(c) && c[from:].id() != id {
		from += c[from:].size()
	}
	for to = from; to < len(c) && c[to:].id() == id; {
		to += c[to:].size()
	}
	return from, to
}

// tallying returns the list from the copy that stands for a distinct feature's member on, which is empty if none does.
func (c stored) tallying(f *feature.Feature, member event.Hash) stored {
	for len(c) > 0 && (c[talliedAt]>>f.Bit&1 == 0 || c.operand(f.Operand) != member) {
		c = c.rest()
	}
	return c
}

// since drops, in place, the copies before a time. It also returns how many are left, and the newest one's time.
func (c stored) since(from int64) (kept stored, count int, newest int64) {
	kept, newest = c[:0], tally.Never
	for len(c) > 0 {
		one := c.first()
		c = c[len(one):]
		if one.time() < from {
			continue
		}
		count, newest = count+1, max(newest, one.time())
		if cap(one) == cap(kept)-len(kept) { // it is in place already
			kept = kept[:len(kept)+len(one)]
		} else {
			kept = append(kept, one...)
		}
	}
	return kept, count, newest
}

// tally sets tallied on the copies from an offset on, and takes their members from earlier events in the list.
func (c stored) tally(from int, horizon *tally.Window) {
	for at := from; at < len(c); at += c[at:].size() {
		one := c[at:]
		one[talliedAt] = one[winsAt]
		for m := one[winsAt] & horizon.Distinct; m != 0; m &= m - 1 {
			f := tally.First(horizon.Family, m)
			if other := c[:at].tallying(f, one.operand(f.Operand)); len(other) > 0 && other.time() < one.time() {
				other[talliedAt] &^= 1 << f.Bit
			} else if len(other) > 0 {
				one[talliedAt] &^= 1 << f.Bit
			}
		}
	}
}
