package inline

import (
	"cmp"
	"errors"
	"math/bits"
	"slices"
	"sort"
	"unsafe"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
)

// ErasedMembers says which keys have events that lose a distinct member to some tombstones. A read then looks only for its own key's.
// It never changes, and the zero value knows of no tombstone.
type ErasedMembers struct {
	// Through is how many of the sequence's tombstones it is for.
	Through    int
	list, late []erasedMember // each sorted
	listed     []uint64       // three bits for each of list's keys, so that few others need a search
}

type erasedMember struct {
	key, mark  event.Hash
	bit, field uint8
}

func (a erasedMember) compare(b erasedMember) int {
	return cmp.Or(a.key.Compare(b.key), a.mark.Compare(b.mark), cmp.Compare(a.bit, b.bit))
}

// of returns a key's, but not many more than a read looks for.
func (m ErasedMembers) of(key event.Hash) []erasedMember {
	if len(m.list) == 0 || listedBits(key)&^*m.wordOf(key) != 0 {
		return membersOf(key, m.late)
	}
	return append(membersOf(key, m.list), membersOf(key, m.late)...)
}

// Has reports whether a key has any.
func (m ErasedMembers) Has(key event.Hash) bool { return len(m.of(key)) > 0 }

// IsEmpty reports that no key has any.
func (m ErasedMembers) IsEmpty() bool { return len(m.list)+len(m.late) == 0 }

func (m ErasedMembers) wordOf(key event.Hash) *uint64 {
	return &m.listed[uint64(key.Lo)*uint64(len(m.listed))>>32]
}

func listedBits(key event.Hash) uint64 {
	return 1<<(key.Hi%64) | 1<<(key.Hi>>6%64) | 1<<(key.Hi>>12%64)
}

func membersOf(key event.Hash, list []erasedMember) []erasedMember {
	from := sort.Search(len(list), func(i int) bool { return !list[i].key.Less(key) })
	to := from
	for to < len(list) && list[to].key == key && to-from <= mostMarks {
		to++
	}
	return list[from:to:to]
}

// With returns them together with what a short search for the same tombstones has found so far, and reports whether that has missed nothing.
func (m ErasedMembers) With(late *MemberSearch) (_ ErasedMembers, whole bool) {
	m.late = sorted(slices.Concat(m.late, late.list))
	return m, !late.outgrown
}

// ErrTooManyMembers ends a search that has outgrown its memory.
var ErrTooManyMembers = errors.New("too many keys have an erased member")

// A MemberSearch finds them in the rows that were logged before the tombstones. One job at a time may use it.
type MemberSearch struct {
	rules    *record.Rules
	sought   *event.Erasures
	members  event.FieldMask
	most     int
	list     []erasedMember
	outgrown bool
}

// Search begins one for the unamended erasures that m doesn't cover. It takes over what m knows of the others.
func (m ErasedMembers) Search(rules *record.Rules, unamended *event.Erasures, memory int64) *MemberSearch {
	members, _ := rules.Defs.ErasableMembers()
	list := slices.DeleteFunc(slices.Concat(m.list, m.late), func(e erasedMember) bool { return unamended.TimesOfMark(e.field, e.mark) == nil })
	return &MemberSearch{rules, unamended.From(m.Through), members, int(memory / int64(unsafe.Sizeof(erasedMember{}))), list, false}
}

// Note takes rows as the log has them.
func (s *MemberSearch) Note(rows []byte) error {
	if !s.outgrown && !s.sought.HasAnyIn(rows) {
		return nil
	}
	return event.EachRow(rows, func(row *event.Row) error {
		if lost := s.sought.Fields(&row.Event) & s.members; !s.outgrown && lost != 0 {
			s.noteRow(row, lost)
			s.outgrown = len(s.list) > s.most && s.compact() > s.most/2
		}
		if s.outgrown {
			return ErrTooManyMembers
		}
		return nil
	})
}

func (s *MemberSearch) noteRow(row *event.Row, lost event.FieldMask) {
	e := &row.Event
	for slots := row.Groups; slots != 0; slots &= slots - 1 {
		shape, _ := s.rules.Key(slots.First(), e)
		if shape == nil {
			continue
		}
		for m := shape.OfMembers(); m != 0; m &= m - 1 {
			bit := bits.TrailingZeros8(m)
			field := memberField(shape.Group, bit)
			if !lost.Has(field) {
				continue
			}
			for _, at := range append(s.rules.Erasures.TimesIn(e, shape.Group.ByMask), 0) { // the key's own erasures may have yet to come
				s.list = append(s.list, erasedMember{shape.Group.KeyAfter(e, at), s.rules.Marker.Mark(e.Identifier(field)), uint8(bit), field})
			}
		}
	}
}

func (s *MemberSearch) compact() int {
	s.list = sorted(s.list)
	return len(s.list)
}

// sorted also drops those that are repeated.
func sorted(list []erasedMember) []erasedMember {
	slices.SortFunc(list, erasedMember.compare)
	return slices.Compact(list)
}

// Found ends the search.
func (s *MemberSearch) Found() ErasedMembers {
	s.compact()
	m := ErasedMembers{Through: s.sought.Through(), list: s.list, listed: make([]uint64, len(s.list)/4+1)}
	for i := range m.list {
		key := m.list[i].key
		*m.wordOf(key) |= listedBits(key)
	}
	return m
}
