package fold

import (
	"encoding/binary"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/offheap"
)

// summed is what a fold's rows add to a key or a member.
type summed struct {
	hash, key event.Hash // they are equal for a key
	shape     *record.Shape
	record    []byte
}

// A visitor takes sums in the order of their hashes, on one thread at a time. Each is valid during its visit.
type visitor func(*summed) error

// eachMember also sorts the moves of those that aren't simply new, so it comes before eachKey.
func (f *Fold) eachMember(visit visitor) error {
	err := f.inOrder(len(f.byMember.parts), (*lane).sumMembers, visit)
	for _, l := range f.lanes {
		f.byKey.collect(&l.keys)
	}
	return err
}

func (f *Fold) eachKey(visit visitor) error {
	return f.inOrder(len(f.byKey.parts), (*lane).sumKeys, visit)
}

// partsPerRound, for each lane, trade the memory for their sums against how often the lanes wait for each other.
const partsPerRound = 8

// inOrder has the lanes add up some parts, in rounds. The sums of one round are visited during the next.
func (f *Fold) inOrder(parts int, sum func(l *lane, part int, visit visitor) error, visit visitor) error {
	if len(f.lanes) == 1 {
		return f.share(parts, func(_, part int) error { return sum(f.own(), part, visit) })
	}
	most := partsPerRound * len(f.lanes)
	all := make([]sums, 2*most)
	defer func() {
		for i := range all {
			offheap.Free(all[i].encoded)
		}
	}()
	ready, next := all[:0:most], all[most:]
	for first := 0; first < parts || len(ready) > 0; first += len(ready) {
		next = next[:min(most, parts-first)]
		err := f.share(1+len(next), func(lane, task int) error {
			if task == 0 {
				return f.visitAll(ready, visit)
			}
			return sum(f.lanes[lane], first+task-1, next[task-1].add)
		})
		if err != nil {
			return err
		}
		ready, next = next, ready
	}
	return nil
}

// sums are those of one part, which wait for their visits. Each is a sumHead and its record.
type sums struct {
	encoded []byte   // off the heap
	_       [64]byte // so that no two lanes write to one cache line
}

// A sumHead is the hash, the key, the shape's number (2) and the record's length (4).
const (
	shapeAt, lengthAt = 2 * event.HashSize, 2*event.HashSize + 2
	sumHead           = lengthAt + 4
)

func (s *sums) add(one *summed) error {
	if size := len(s.encoded) + sumHead + len(one.record); size > cap(s.encoded) {
		larger := offheap.Make[byte](offheap.ForJobs, 2*size+rowsPage)[:len(s.encoded)]
		copy(larger, s.encoded)
		offheap.Free(s.encoded)
		s.encoded = larger
	}
	head := binary.LittleEndian.AppendUint16(one.key.Append(one.hash.Append(s.encoded)), uint16(one.shape.Number()))
	s.encoded = append(binary.LittleEndian.AppendUint32(head, uint32(len(one.record))), one.record...)
	return nil
}

// visitAll empties the parts.
func (f *Fold) visitAll(parts []sums, visit visitor) error {
	var one summed
	for p := range parts {
		for rest := parts[p].encoded; len(rest) > 0; rest = rest[sumHead+len(one.record):] {
			one.hash, one.key = event.ReadHash(rest), event.ReadHash(rest[event.HashSize:])
			one.shape = f.Rules.Numbered(uint64(binary.LittleEndian.Uint16(rest[shapeAt:])))
			one.record = rest[sumHead:][:binary.LittleEndian.Uint32(rest[lengthAt:])]
			if err := visit(&one); err != nil {
				return err
			}
		}
		parts[p].encoded = parts[p].encoded[:0]
		if err := f.Pace(); err != nil {
			return err
		}
	}
	return nil
}

func (l *lane) sumMembers(part int, visit visitor) error {
	var e record.Edit
	var s summed
	var whole []byte
	sorted := l.byMember.sort(&l.table, l.byMember.parts[part])
	l.sieve.start(sorted)
	return eachKey(sorted, l.Pace, func(sameKey []item) (err error) {
		s.hash, s.key = sameKey[0].key(), sameKey[0].membersKey()
		mayBeKnown := l.sieve.next(l.earlier)
		if s.shape, s.record, err = l.sum(sameKey, &e, nil); err != nil {
			return err
		} else if s.shape.IsStep() { // it has no moves
			return visit(&s)
		}
		var earlier []byte
		if mayBeKnown {
			earlier, err = l.memberBefore(sameKey)
		}
		if err != nil {
			return err
		}
		if earlier != nil || len(sameKey) > 1 || e.Undo {
			whole = l.editor.Merge(whole[:0], earlier, s.record, s.shape, l.Horizon)
			l.addMoves(sameKey, s.shape, s.shape.LastBuckets(earlier, l.Horizon), s.shape.LastBuckets(whole, l.Horizon))
		}
		return visit(&s)
	})
}

// memberBefore returns as much of a member's record in Base as tells how some of its items move it.
func (l *lane) memberBefore(sameKey []item) ([]byte, error) {
	for i := range sameKey {
		if sameKey[i].head&undoes != 0 {
			return l.earlier.Record(runs.Members, sameKey[0].key())
		}
	}
	return l.earlier.Latest(sameKey[0].key())
}

func (l *lane) sumKeys(part int, visit visitor) error {
	var e record.Edit
	var s summed
	return l.byKey.eachIn(part, &l.table, l.Pace, func(sameKey []item) (err error) {
		s.hash, s.key = sameKey[0].key(), sameKey[0].key()
		if l.hasLosses {
			s.shape, s.record, err = l.sumWithLosses(sameKey, &e)
		} else {
			s.shape, s.record, err = l.sum(sameKey, &e, nil)
		}
		if err != nil {
			return err
		}
		return visit(&s)
	})
}

// sum returns the record of one key's items, which is valid until the next call.
func (l *lane) sum(sameKey []item, e *record.Edit, undone map[extreme]int) (shape *record.Shape, sum []byte, err error) {
	shape = l.Rules.Numbered(uint64(sameKey[0].head))
	if len(sameKey) == 1 && undone == nil {
		l.read(e, &sameKey[0], shape)
		l.room = l.editor.Apply(l.room[:0], nil, shape, e, l.Horizon)
		return shape, l.room, nil
	}
	l.edits.Begin(shape, l.Horizon)
	for i := 0; i < len(sameKey) && err == nil; i++ {
		if l.read(e, &sameKey[i], shape); undone != nil {
			leaveOutUndone(e, shape, undone)
		}
		l.edits.Add(e)
		if (i+1)%rowsPerStep == 0 {
			err = l.Pace()
		}
	}
	l.room = l.edits.Append(l.room[:0])
	return shape, l.room, err
}
