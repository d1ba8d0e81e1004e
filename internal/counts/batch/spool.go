package batch

import (
	"encoding/binary"
	"iter"

	"example.com/velocity/internal/machine/offheap"
	"example.com/velocity/internal/machine/prefetch"
)

const (
	chunkSize     = 16 << 10
	wordSize      = 4
	wordsPerChunk = chunkSize / wordSize

	itemsWarmed = 16
)

// A spool is a list of byte strings, in chunks off the heap, so that growing copies nothing. The zero value is empty.
// An item is known by its place, which grows along the list.
type spool struct {
	chunks [][]byte
	last   []byte // the last chunk, whose length in chunks is out of date
	items  int
}

func padded(size int) int { return wordSize + (size+wordSize-1)&^(wordSize-1) }

// add appends an item for the caller to fill.
func (s *spool) add(size int) (place uint32, item []byte) {
	if len(s.last)+padded(size) > chunkSize || s.last == nil {
		s.settle()
		s.last = offheap.Make[byte](max(chunkSize, padded(size)))[:0]
		s.chunks = append(s.chunks, s.last)
	}
	at := len(s.last)
	s.last, s.items = s.last[:at+padded(size)], s.items+1
	binary.LittleEndian.PutUint32(s.last[at:], uint32(size))
	return placeOf(len(s.chunks)-1, at), s.last[at+wordSize:][:size]
}

func placeOf(chunk, at int) uint32 { return uint32(chunk*wordsPerChunk + at/wordSize) }

func (s *spool) settle() {
	if s.last != nil {
		s.chunks[len(s.chunks)-1] = s.last
	}
}

// from returns the bytes from an item's length to the end of its chunk, without reading them.
func (s *spool) from(place uint32) []byte {
	chunk := s.chunks[place/wordsPerChunk]
	return chunk[place%wordsPerChunk*wordSize : cap(chunk)]
}

// prefetch lists the first lines of some items.
func (s *spool) prefetch(lines *prefetch.List, tags []tag) {
	for _, t := range tags {
		lines.ReadAll(prefetch.Address(&s.from(t.item)[0]), prefetch.LineSize)
	}
}

// warmAhead is called with what is left of a list, for each of its items. Now and then it prefetches later ones.
func (s *spool) warmAhead(rest []tag) {
	if len(rest)%itemsWarmed == 0 && len(rest) > itemsWarmed {
		var lines prefetch.List
		s.prefetch(&lines, rest[itemsWarmed:2*itemsWarmed])
		lines.Issue()
	}
}

func itemOf(data []byte) []byte { return data[wordSize:][:binary.LittleEndian.Uint32(data)] }

func (s *spool) at(place uint32) []byte { return itemOf(s.from(place)) }

func (s *spool) all() iter.Seq2[uint32, []byte] {
	s.settle()
	return func(yield func(uint32, []byte) bool) {
		for i, chunk := range s.chunks {
			for at := 0; at < len(chunk); {
				item := itemOf(chunk[at:])
				if !yield(placeOf(i, at), item) {
					return
				}
				at += padded(len(item))
			}
		}
	}
}

// free empties the spool, and gives its memory back.
func (s *spool) free() {
	for _, chunk := range s.chunks {
		offheap.Free(chunk)
	}
	*s = spool{}
}
