package audit

import (
	"cmp"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
)

// challengerBytes is about what one takes on the disk.
const challengerBytes = 40

// deferFrom has the challengers of the keys from some part on sorted on the disk, if that has room. One round then does them all.
// The earlier parts show how many there will be.
func (l *leaders) deferFrom(from int) {
	var seen int64
	for _, count := range l.seen[:from] {
		seen += count
	}
	l.deferred = l.scope.newSpill(seen * challengerBytes / int64(from) * int64(parts-from))
}

func (l *leaders) putOff(c *challenger) {
	encoded := append(make([]byte, 0, 2*challengerBytes), c.feature.Slot, c.feature.Bit)
	l.deferred.add(partOf(c.leader), codec.AppendUvarints(c.leader.Append(c.at.key.Append(encoded)), uint64(c.at.start), uint64(c.value), c.id))
}

// takeDeferred brings the ledger up to date with those, a list at a time.
func (l *leaders) takeDeferred() (err error) {
	lists := l.deferred
	defer lists.free()
	l.deferred = nil
	for part := 0; lists != nil && part < parts && err == nil; part++ {
		err = lists.each(part, func(some []byte) error { return cmp.Or(l.addEncoded(part, some), l.scope.Pace()) })
		l.flush()
		l.drop(part)
	}
	return err
}

func (l *leaders) addEncoded(part int, encoded []byte) error {
	for r := codec.NewReader(encoded); r.Len() > 0; {
		group, bit, hashes := l.scope.Rules.Defs.Group(r.Byte()), int(r.Byte()), r.Take(2*event.HashSize)
		start, value, id := int64(r.Uvarint()), int64(r.Uvarint()), r.Uvarint()
		if r.Err() != nil || group == nil || bit >= len(group.Features) {
			return ErrScratch
		}
		f := group.Features[bit]
		l.add(challenger{f, placeOf(event.ReadHash(hashes), f, start), event.ReadHash(hashes[event.HashSize:]), value, id, part})
	}
	return nil
}
