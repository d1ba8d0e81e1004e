package audit

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"example.com/velocity/internal/model/event"
)

// ErrScratch says that an audit's scratch file has failed, which says nothing about the replica.
var ErrScratch = errors.New("an audit can't use its scratch file")

// sortedIDs takes the place of repeats where those don't fit in memory, so that the passes don't grow with the log.
// One pass sorts all ids on the disk, which shows the rows whose ids have another. The next counts all the others, and keeps
// those rows on the disk too, by their ids.
type sortedIDs struct {
	repeated *spill // the rows' spots, by range of the log
	rows     *spill // nil until a pass has kept them
	entries  uint64 // in each such range
}

// A spot is a row's entry, and some bits of its id. Unlike its number there, those outlast a pruning. Rows that share one are only compared in vain.
type spot uint64

const (
	spotBits = 20
	// idBytes is what a row takes while the ids are sorted: the high bits of its id, and its spot.
	idBytes = 16
)

func (s spot) entry() uint64 { return uint64(s) >> spotBits }

// eachSpot is eachRows, a row at a time.
func (s *scope) eachSpot(visit func(spot, *event.Row) error) error {
	return s.eachRowsAt(func(index uint64, rows []event.Row) (err error) {
		for i := 0; i < len(rows) && err == nil; i++ {
			err = visit(spot(index<<spotBits|uint64(rows[i].Event.Copy.ID().Lo%(1<<spotBits))), &rows[i])
		}
		return err
	})
}

// scratchBytes goes by the id files, which take about 12 bytes for each row.
func (s *scope) scratchBytes() int64 {
	_, listed := s.IDs.Disk()
	return 2 * listed
}

// sortIDs returns nil if the disk has no room for that.
func sortIDs(s *scope) (_ *sortedIDs, err error) {
	all, repeated := s.newSpill(s.scratchBytes()), s.newSpill(0)
	defer all.free()
	if all == nil || repeated == nil {
		repeated.free()
		return nil, nil
	}
	x := &sortedIDs{repeated: repeated, entries: s.Position/parts + 1}
	var encoded [idBytes]byte
	err = s.eachSpot(func(at spot, row *event.Row) error {
		id := row.Event.Copy.ID()
		binary.LittleEndian.PutUint64(encoded[:], id.Hi)
		binary.LittleEndian.PutUint64(encoded[8:], uint64(at))
		all.add(partOf(id), encoded[:])
		return nil
	})
	var list []byte
	for part := 0; part < parts && err == nil; part++ {
		if list, err = all.read(list[:0], part); err == nil {
			err = x.noteRepeated(list, s.Pace)
		}
	}
	return x, err
}

func (s *scope) newSpill(size int64) *spill {
	if s.Scratch == nil {
		return nil
	}
	file, err := s.Scratch(size)
	if err != nil {
		return nil
	}
	return newSpill(file, s.Memory/2)
}

// noteRepeated takes one part of the ids. Two that differ only in their low bits are told apart later.
func (x *sortedIDs) noteRepeated(list []byte, pace func() error) error {
	const noted = math.MaxUint64
	first := make(map[uint64]spot, len(list)/idBytes)
	note := func(at spot) {
		var encoded [8]byte
		binary.LittleEndian.PutUint64(encoded[:], uint64(at))
		x.repeated.add(int(at.entry()/x.entries), encoded[:])
	}
	for n := 0; len(list) > 0; list, n = list[idBytes:], n+1 {
		id, at := binary.LittleEndian.Uint64(list), spot(binary.LittleEndian.Uint64(list[8:]))
		earlier, met := first[id]
		if !met {
			first[id] = at
		} else {
			note(at)
			if earlier != noted {
				note(earlier)
				first[id] = noted
			}
		}
		if n%(4*rowsPerStep) == 0 {
			if err := pace(); err != nil {
				return err
			}
		}
	}
	return nil
}

// spotsIn returns those of the repeated ids in one range of the log, in order.
func (x *sortedIDs) spotsIn(part int) ([]spot, error) {
	list, err := x.repeated.read(nil, part)
	spots := make([]spot, len(list)/8)
	for i := range spots {
		spots[i] = spot(binary.LittleEndian.Uint64(list[8*i:]))
	}
	slices.Sort(spots)
	return spots, err
}

func (x *sortedIDs) free() {
	if x != nil {
		x.repeated.free()
		x.rows.free()
	}
}

// sortedPass is a whole round.
func (r *recount) sortedPass() error {
	x, keeps := r.sorted, r.sorted.rows == nil
	if keeps {
		if x.rows = r.newSpill(0); x.rows == nil {
			return ErrScratch
		}
	}
	var spots, inEntry []spot
	var entry uint64
	var slim []byte
	loaded, since := -1, 0
	err := r.eachSpot(func(at spot, row *event.Row) (err error) {
		if part := int(at.entry() / x.entries); part != loaded {
			loaded = part
			spots, err = x.spotsIn(part)
		}
		if at.entry() != entry {
			entry = at.entry()
			from, _ := slices.BinarySearch(spots, spot(entry<<spotBits))
			to, _ := slices.BinarySearch(spots, spot((entry+1)<<spotBits))
			inEntry = spots[from:to]
		}
		_, repeated := slices.BinarySearch(inEntry, at)
		if slots := row.Groups & r.slots; !repeated {
			r.countSole(row)
		} else if keeps && slots != 0 {
			slim = event.AppendSlimRow(slim[:0], slots, &row.Event, r.Rules.Defs.Needs(slots))
			x.rows.add(partOf(row.Event.Copy.ID()), slim)
		}
		since++
		if since%rowsTogether == 0 {
			r.makeRoomForKeys(r.Memory / 2)
		}
		return err
	})
	for part := 0; part < parts && err == nil; part++ {
		r.contested.rows[part], err = x.rows.read(nil, part)
		r.contested.bytes += int64(cap(r.contested.rows[part]))
		if err == nil {
			err = r.contested.decide(part, r)
		}
		r.makeRoomForKeys(r.Memory / 2)
	}
	return err
}
