package event

import (
	"encoding/binary"
	"iter"
	"slices"

	"example.com/velocity/internal/model/codec"
)

const (
	// PageTombstones is how many make a page of a Sequence. They fill whole blocks of a disk.
	PageTombstones = 1024
	// BatchTombstones is the most that one message or entry adds. They take about a millisecond.
	BatchTombstones = 8 * PageTombstones
)

// A Place is the end of a Sequence. Two that have the same one are equal.
type Place struct {
	Count  int    `json:"count"`
	Digest uint64 `json:"digest,string"`
}

// Append appends: count | digest (8), unless the count is 0.
func (p Place) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(p.Count))
	if p.Count == 0 {
		return dst
	}
	return binary.LittleEndian.AppendUint64(dst, p.Digest)
}

// ReadPlace is the inverse of Append.
func ReadPlace(r *codec.Reader) (p Place) {
	p.Count = int(uint32(r.Uvarint()))
	if p.Count != 0 {
		p.Digest = r.Uint64()
	}
	return p
}

// A Sequence is tombstones in the order in which they were added, with an index. It never changes, and the zero value is empty.
// Those that are made from one another share nearly all their memory, so adding to one costs little, however long it is.
type Sequence struct {
	pages []*page // all but the last are full
	place Place
	index *markIndex
}

type page struct {
	list   TombstoneList
	digest uint64
	newest int64
}

func newPage(list TombstoneList) *page { return &page{list, sipKey{}.hash(list).Hi, list.Newest()} }

func newSequence(pages []*page, index *markIndex) Sequence {
	if len(pages) == 0 {
		return Sequence{}
	}
	s := Sequence{pages: pages, index: index}
	for _, p := range pages {
		s.place = Place{s.place.Count + p.list.Len(), scramble(s.place.Digest) + p.digest}
	}
	return s
}

// Len returns the number of tombstones.
func (s Sequence) Len() int { return s.place.Count }

// Memory returns about the bytes that the tombstones take, with their index.
func (s Sequence) Memory() int64 {
	const each = 45
	return int64(s.Len()) * each
}

// Place returns where the sequence ends.
func (s Sequence) Place() Place { return s.place }

// Get returns a tombstone by its position.
func (s Sequence) Get(i int) Tombstone { return s.pages[i/PageTombstones].list.Get(i % PageTombstones) }

// List returns a copy of the tombstones from one position up to another, as far as there are any.
func (s Sequence) List(from, to int) (list TombstoneList) {
	for at := from; at < min(to, s.Len()); at = from + list.Len() {
		list = append(list, s.pages[at/PageTombstones].list.From(at%PageTombstones).First(to-at)...)
	}
	return list
}

// First returns the n oldest tombstones.
func (s Sequence) First(n int) Sequence {
	if n >= s.Len() {
		return s
	}
	pages := slices.Clip(s.pages[:n/PageTombstones])
	if rest := n % PageTombstones; rest > 0 {
		pages = append(pages, newPage(s.pages[len(pages)].list.First(rest)))
	}
	return newSequence(pages, s.index)
}

// With returns the sequence that goes on with a list.
func (s Sequence) With(added TombstoneList) Sequence {
	if added.Len() == 0 {
		return s
	}
	if s.index == nil {
		s.index = new(markIndex)
	}
	s.index.add(s.Len(), added)
	pages := slices.Clip(s.pages[:s.Len()/PageTombstones])
	rest := slices.Concat(s.List(len(pages)*PageTombstones, s.Len()), added.From(0))
	for list := range slices.Chunk(rest, PageTombstones*TombstoneSize) {
		pages = append(pages, newPage(list))
	}
	return newSequence(pages, s.index)
}

// Reaches reports whether the sequence begins with the one that ends at a place.
func (s Sequence) Reaches(p Place) bool { return s.First(p.Count).place == p }

// Has reports whether a tombstone is among the first n.
func (s Sequence) Has(t Tombstone, n int) bool {
	var room [4]int
	return s.index != nil && slices.ContainsFunc(s.index.appendPositions(room[:0], t.Mark), func(i int) bool {
		return i < min(n, s.Len()) && s.Get(i) == t
	})
}

// Union returns the sequence that goes on with up to most of those in a list that it lacks, each once.
func (s Sequence) Union(list TombstoneList, most int) Sequence {
	var added TombstoneList
	seen := map[Tombstone]bool{}
	for i := 0; i < list.Len() && added.Len() < most; i++ {
		if t := list.Get(i); !s.Has(t, s.Len()) && !seen[t] {
			added, seen[t] = t.Append(added), true
		}
	}
	return s.With(added)
}

// SharesPage reports whether two sequences have the same tombstones on a page.
func (s Sequence) SharesPage(other Sequence, page int) bool {
	return page < min(len(s.pages), len(other.pages)) && s.pages[page].digest == other.pages[page].digest
}

// beyond yields the positions of the tombstones that aren't among another sequence's first n.
// After an accepted risk, two sequences may have the same ones in different orders.
func (s Sequence) beyond(other Sequence, n int) iter.Seq[int] {
	return func(yield func(int) bool) {
		i, n := 0, min(n, other.Len())
		if s.Reaches(other.place) || other.Reaches(s.place) {
			i = n
		}
		for ; i < s.Len(); i++ {
			if i%PageTombstones == 0 && i+PageTombstones <= n && s.SharesPage(other, i/PageTombstones) {
				i += PageTombstones - 1
			} else if !other.Has(s.Get(i), n) && !yield(i) {
				return
			}
		}
	}
}

// Without returns the first batch of the tombstones that another sequence lacks, or nil.
func (s Sequence) Without(other Sequence) (batch TombstoneList) {
	for i := range s.beyond(other, other.Len()) {
		if batch.Len() == BatchTombstones {
			break
		}
		batch = s.Get(i).Append(batch)
	}
	return batch
}

// CountIn returns how many tombstones, from the oldest, are all among another sequence's first n.
func (s Sequence) CountIn(other Sequence, n int) int {
	for i := range s.beyond(other, n) {
		return i
	}
	return s.Len()
}

// Within reports whether another sequence has all the tombstones.
func (s Sequence) Within(other Sequence) bool { return s.CountIn(other, other.Len()) == s.Len() }
