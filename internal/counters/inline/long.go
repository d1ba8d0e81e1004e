package inline

import (
	"encoding/binary"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
)

// longRecords are those of a table that are kept in pages, by their entries. Such an entry has only its record's head.
type longRecords struct {
	byEntry map[ref]*record.Paged
	bytes   int64
}

func (s spot) ref() ref { return s.slot.ref() }

func (e entry) isPaged() bool { return e != nil && e[stampAt+1]&(inPages>>8) != 0 }

// paged returns nil unless a spot has a long record.
func (t *table) paged(s spot) *record.Paged {
	if !s.entry.isPaged() {
		return nil
	}
	return t.long.byEntry[s.ref()]
}

// takePaged is paged, and leaves the entry without its pages.
func (t *table) takePaged(s spot) *record.Paged {
	if !s.entry.isPaged() {
		return nil
	}
	return t.detach(s)
}

func (t *table) detach(s spot) *record.Paged {
	p := t.long.byEntry[s.ref()]
	if p != nil {
		delete(t.long.byEntry, s.ref())
		t.long.bytes -= p.Bytes()
	}
	return p
}

func (t *table) attach(r ref, p *record.Paged) {
	if t.long.byEntry == nil {
		t.long.byEntry = map[ref]*record.Paged{}
	}
	t.long.byEntry[r], t.long.bytes = p, t.long.bytes+p.Bytes()
}

// put stores a record, in pages if it is long.
func (rs *residents) put(s spot, key event.Hash, whole []byte, stamp uint16) spot {
	if len(whole) >= record.Long {
		if shape := rs.Rules.ShapeOf(whole); shape != nil {
			return rs.putPaged(s, key, rs.editor.Page(whole, shape, rs.Horizon), stamp)
		}
	}
	isNew := s.entry == nil
	s = rs.table.put(s, key, whole, stamp)
	if isNew {
		s.setLasting(rs.timeLeft(whole) > lastingFor)
	}
	return s
}

func (rs *residents) putPaged(s spot, key event.Hash, p *record.Paged, stamp uint16) spot {
	var head [2 * binary.MaxVarintLen64]byte
	s = rs.table.put(s, key, p.AppendHead(head[:0]), stamp|inPages)
	rs.table.attach(s.ref(), p)
	return s
}

// view returns a record that can be read as of one time, or nil. It is valid until the next call with the same room.
func (rs *residents) view(s spot, asOf int64, room *[]byte) []byte {
	if p := rs.table.paged(s); p != nil {
		*room = rs.editor.Summary((*room)[:0], p, asOf)
		return *room
	}
	return s.record()
}
