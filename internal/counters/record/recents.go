package record

import (
	"cmp"
	"encoding/binary"
	"slices"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// A last or a same keeps one list for its whole window: its newest events, and a few spare ones that step in when a copy is taken back.
// Two parts add up to the newest of both, and the window is applied on reading.

// These many events are spare. A Latest feature has more, since each withdrawal uses one up.
const spareEvents, spareEventsOfLatest = 2, 8

// neededBy returns how many events a feature's replies rest on.
func neededBy(f *feature.Feature) int {
	if f.ExcludeCurrent {
		return f.Depth + 1
	}
	return f.Depth
}

func capacityOf(f *feature.Feature) int {
	if f.Latest {
		return neededBy(f) + spareEventsOfLatest
	}
	return neededBy(f) + spareEvents
}

// recents is such a list, as it is stored: a byte of flags, and then the entries, newest first.
type recents struct {
	flags   byte
	entries []byte
}

// A list has the replacesFlag and the moreFlag of a Ranking. With the second, it may lack events that are no newer than its last entry.
// boundFlag then says that this entry has been taken back, and only bounds those.
const boundFlag = moreFlag << 1

// A stored entry is its time, its id and its value.
const (
	idAt, valueAt = timeSize, timeSize + 8
	entrySize     = valueAt + 8
)

func recentsIn(body []byte) recents {
	if len(body) == 0 {
		return recents{}
	}
	return recents{body[0], body[1:]}
}

func entryTime(entries []byte) int64 {
	return int64(binary.LittleEndian.Uint64(entries) % (1 << (8 * timeSize)))
}

func entryID(entries []byte) uint64   { return binary.LittleEndian.Uint64(entries[idAt:]) }
func entryValue(entries []byte) int64 { return int64(binary.LittleEndian.Uint64(entries[valueAt:])) }

func readEntry(entries []byte) Entry {
	return Entry{entryTime(entries), entryValue(entries), entryID(entries)}
}

func (e Entry) put(room *[entrySize]byte) []byte {
	binary.LittleEndian.PutUint64(room[:], uint64(e.Time))
	binary.LittleEndian.PutUint64(room[idAt:], e.ID)
	binary.LittleEndian.PutUint64(room[valueAt:], uint64(e.Value))
	return room[:]
}

// isFirstOf reports whether some entries start with the same copy. Its value matters too: until an erasure is amended,
// a list may have both a copy with the erased member, which flags it, and the one that has taken its place.
func (e Entry) isFirstOf(entries []byte) bool {
	return entryID(entries) == e.ID && readEntry(entries) == e
}

func newestFirst(a, b Entry) int { return cmp.Or(cmp.Compare(b.Time, a.Time), cmp.Compare(a.ID, b.ID)) }

// counted returns the entries without a bound.
func (r recents) counted() []byte {
	if r.flags&boundFlag != 0 {
		return r.entries[:len(r.entries)-entrySize]
	}
	return r.entries
}

// oldest takes a list that has an entry.
func (r recents) oldest() Entry { return readEntry(r.entries[len(r.entries)-entrySize:]) }

// mayLackFrom reports whether the list may lack an event of some time or later.
func (r recents) mayLackFrom(time int64) bool {
	return r.flags&moreFlag != 0 && r.oldest().Time >= time
}

// comesBefore reports whether the first entry of one list does so, when it is merged with an earlier one. Neither is empty.
func (r recents) comesBefore(earlier recents) bool {
	if own, other := entryTime(r.entries), entryTime(earlier.entries); own != other {
		return own > other
	} else if own, other := entryID(r.entries), entryID(earlier.entries); own != other {
		return own < other
	}
	return len(earlier.counted()) == 0
}

// appendRecents appends the sum of two lists, without the events before some time.
func (s *series) appendRecents(dst []byte, earlier, later recents, from int64) []byte {
	if later.flags&replacesFlag != 0 {
		earlier = recents{}
	}
	start, flags := len(dst), (earlier.flags|later.flags)&replacesFlag
	dst = append(dst, 0)
	for room := int(s.capacity) * entrySize; len(earlier.entries)+len(later.entries) > 0; {
		next, size := &earlier, entrySize
		if len(earlier.entries) == 0 || len(later.entries) > 0 && later.comesBefore(earlier) {
			next = &later
		} else if len(later.entries) == 0 && earlier.oldest().Time >= from { // as after the usual edit
			size = min(len(earlier.entries), room)
		}
		if entryTime(next.entries) < from {
			break
		} else if room == 0 {
			flags |= moreFlag
			break
		}
		dst, next.entries, room = append(dst, next.entries[:size]...), next.entries[size:], room-size
		if len(next.entries) == 0 && next.flags&moreFlag != 0 { // an event that this list lacks may come next
			flags |= next.flags
			break
		}
	}
	if dst[start] = flags; flags == 0 && len(dst) == start+1 {
		return dst[:start]
	}
	return dst
}

// appendSumOfRecents appends the sum of an earlier series and a later part, which is another series or else an edit.
func (s *series) appendSumOfRecents(dst, earlier, later []byte, e *Edit, from int64) []byte {
	if e.Features>>s.bit&1 == 0 {
		return s.appendRecents(dst, recentsIn(earlier), recentsIn(later), from)
	}
	return s.appendEdited(dst, earlier, s.entry(e), e.Undo, from)
}

// appendEdited appends a series with an event added or taken back.
func (s *series) appendEdited(dst, body []byte, e Entry, undo bool, from int64) []byte {
	if !undo {
		var room [entrySize]byte
		return s.appendRecents(dst, recentsIn(body), recents{entries: e.put(&room)}, from)
	}
	start := len(dst)
	dst = s.appendRecents(dst, recentsIn(body), recents{}, from)
	list := recentsIn(dst[start:])
	for at := start + 1; at <= start+len(list.counted()); at += entrySize {
		switch {
		case !e.isFirstOf(dst[at:]):
		case at+entrySize == len(dst) && list.flags&moreFlag != 0:
			dst[start] |= boundFlag
			return dst
		case list.flags == 0 && len(list.entries) == entrySize:
			return dst[:start]
		default:
			return slices.Delete(dst, at, at+entrySize)
		}
	}
	return dst
}

// markMembers puts a change's members among some amounts, as a same keeps them. That is by their marks, which a tombstone has too.
func (s *Shape) markMembers(amounts *[feature.MaxOperands]int64, c *Change) {
	for i, member := range c.Operands {
		if s.compared[i] && member != (event.Hash{}) {
			amounts[i] = int64(s.marker.Mark(member).Hi)
		}
	}
}

// Compare has the reads that follow take a change's members for the call's own, which is what a same counts.
func (x *Editor) Compare(c *Change) {
	x.compared = [feature.MaxOperands]int64{}
	c.Shape.markMembers(&x.compared, c)
}

// readRecent is setRecent with an edit as in Read.
func (x *Editor) readRecent(v *Values, s *series, body []byte, from int64, unseen *Edit) {
	switch {
	case unseen.Features>>s.bit&1 == 0:
		x.setRecent(v, s, recentsIn(body), from, nil)
	case unseen.Undo:
		left := s.entry(unseen)
		x.setRecent(v, s, recentsIn(body), from, &left)
	default: // it counts even if it is older than the window
		x.room[0] = s.appendRecents(x.room[0][:0], recentsIn(body), recents{}, from)
		x.room[1] = s.appendEdited(x.room[1][:0], x.room[0], s.entry(unseen), false, 0)
		x.setRecent(v, s, recentsIn(x.room[1]), 0, nil)
	}
}

// setRecent reads a feature from the events of some time on. One of them may be left out.
func (x *Editor) setRecent(v *Values, s *series, list recents, from int64, left *Entry) {
	var last, same int64
	own, wanted := x.compared[s.operand%feature.MaxOperands], s.depth
	for rest := list.counted(); len(rest) > 0 && wanted > 0 && entryTime(rest) >= from; rest = rest[entrySize:] {
		if left != nil && left.isFirstOf(rest) {
			continue
		}
		if last, wanted = entryValue(rest), wanted-1; last == own {
			same++
		}
	}
	number := &v.Numbers[s.bit%feature.GroupSize]
	switch *number = 0; {
	case s.kind == feature.Same && own == 0:
		v.Empty |= 1 << s.bit
	case wanted > 0 && list.mayLackFrom(from):
		v.Unsure |= 1 << s.bit
	case s.kind == feature.Same:
		*number = same
	case wanted > 0:
		v.Empty |= 1 << s.bit
	default:
		*number = last
	}
}

// HasMember reports whether a same's list has a member with one of some marks, in its window as of some time.
// It counts only the events that are wanted, by their marks and times.
func (s *Shape) HasMember(record []byte, bit uint8, marks []event.Hash, asOf int64, wanted func(mark event.Hash, time int64) bool) bool {
	at := s.firstSeries(bit)
	_, rest, _ := split(record)
	var body []byte
	for range at + 1 {
		body, rest = nextSeries(rest)
	}
	from := s.Group.Features[bit].WindowStart(asOf)
	for rest = recentsIn(body).counted(); len(rest) > 0 && entryTime(rest) >= from; rest = rest[entrySize:] {
		if slices.ContainsFunc(marks, func(mark event.Hash) bool { return int64(mark.Hi) == entryValue(rest) && wanted(mark, entryTime(rest)) }) {
			return true
		}
	}
	return false
}

// appendRecentBuckets leaves out the spare events, since those depend on how the runs were divided.
// If the list has too few left, its oldest bucket is Unsure, and earlier ones may be missing.
func (s *series) appendRecentBuckets(dst []Bucket, f *feature.Feature, list recents, from int64) []Bucket {
	first, n := len(dst), 0
	for rest := list.counted(); len(rest) > 0 && n < f.Depth && entryTime(rest) >= from; rest, n = rest[entrySize:], n+1 {
		e := readEntry(rest)
		if start := f.BucketStart(e.Time); len(dst) == first || dst[len(dst)-1].Start != start {
			dst = append(dst, Bucket{Feature: f, Start: start, Value: e.Value, Recent: new([]Entry)})
		}
		b := &dst[len(dst)-1]
		if *b.Recent = append(*b.Recent, e); s.kind == feature.Same {
			b.Value = int64(len(*b.Recent))
		}
	}
	if n < f.Depth && list.mayLackFrom(from) {
		if start := f.BucketStart(list.oldest().Time); len(dst) == first || dst[len(dst)-1].Start != start {
			dst = append(dst, Bucket{Feature: f, Start: start, Recent: new([]Entry)})
		}
		dst[len(dst)-1].Unsure = true
	}
	slices.Reverse(dst[first:])
	return dst
}
