package batch

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/machine/prefetch"
)

// A shelf is where a large key keeps its copies: in numbered pages, which are written once, and read only for an id
// that comes again. The cold store takes RAM for each entry, so this is what keeps ids out of RAM.
//
// An index says which page has an id, by its fingerprint. A short index is in the key's record. A long one is cut into
// parts by ranges of fingerprints, and grows by halving one part after another, as in linear hashing.
type shelf struct {
	begun      uint64 // the view's position when page 0 was written, so that no page's name is ever used twice
	pages      uint32 // written so far
	indexParts uint32 // zero while the index is in the record
	ages       []byte // see shelver
	index      index
}

const (
	// inRecord is the page of the copies that are in none yet.
	inRecord = math.MaxUint32

	fingerprintBits = 31
	pageWord        = 1 << fingerprintBits
)

func (s *shelf) append(dst []byte) []byte {
	dst = codec.AppendUvarints(dst, s.begun, uint64(s.pages), uint64(s.indexParts))
	return codec.AppendBytes(codec.AppendBytes(dst, s.ages), []byte(s.index))
}

func (s *shelf) read(r *codec.Reader) {
	*s = shelf{r.Uvarint(), uint32(r.Uvarint()), uint32(r.Uvarint()), r.Bytes(), r.Bytes()}
	if s.indexParts > mostParts {
		r.Fail()
	}
}

// entry names a page by its number, or a part of the index by its first fingerprint. Those of one kind follow each other
// in the cold store's order, so a recompute with many ids reads the index from end to end, and not at random.
func (s *shelf) entry(key event.Hash, kind byte, number uint32) event.Hash {
	return beside(key, key.Combine(event.Hash{Hi: s.begun, Lo: uint32(kind) << 8}).Combine(event.Hash{Hi: uint64(number)}))
}

func fingerprint(id event.Hash) uint32 { return uint32(id.Hi >> (64 - fingerprintBits)) }

// partOf returns the range of fingerprints of the part that has one of them. Halving makes a binary tree of ranges.
// Numbered as in a heap, its leaves are those from the number of parts to twice that.
func (s *shelf) partOf(fingerprint uint32) (first, width uint32) {
	parts := max(s.indexParts, 1)
	widthBits := fingerprintBits - bits.Len32(parts)
	if node := (pageWord | fingerprint) >> widthBits; node >= 2*parts {
		widthBits++
	}
	return fingerprint >> widthBits << widthBits, 1 << widthBits
}

// An index is a list of 32-bit words. One with pageWord set names the page of the fingerprints that follow it.
type index []byte

// A slot says that a page has an id with a fingerprint.
type slot struct{ fingerprint, page uint32 }

func (x index) each(visit func(slot)) {
	for page := uint32(0); len(x) >= wordSize; x = x[wordSize:] {
		if word := binary.LittleEndian.Uint32(x); word >= pageWord {
			page = word - pageWord
		} else {
			visit(slot{word, page})
		}
	}
}

func appendIndex(dst index, slots []slot) index {
	for i, s := range slots {
		if i == 0 || s.page != slots[i-1].page {
			dst = binary.LittleEndian.AppendUint32(dst, pageWord|s.page)
		}
		dst = binary.LittleEndian.AppendUint32(dst, s.fingerprint)
	}
	return dst
}

// A loadedIndex is the part that a record read last.
type loadedIndex struct {
	loaded bool
	first  uint32
	index  index
	buffer []byte
}

// partFor returns the entry of the index's part that would have an id, if the key has such entries.
func (r *Record) partFor(id event.Hash) (entry event.Hash, found bool) {
	if !r.Large() || r.shelf.indexParts == 0 {
		return event.Hash{}, false
	}
	first, _ := r.shelf.partOf(fingerprint(id))
	return r.shelf.entry(r.key, kindIndex, first), true
}

// PrefetchID lists the first lines that a Probe of a record touches for an id.
func (v *Version) PrefetchID(lines *prefetch.List, r *Record, id event.Hash) {
	if part, found := r.partFor(id); found {
		v.Prefetch(lines, part)
	}
}

// indexFor returns the part of a large key's index that would have a fingerprint. An expired part is empty.
func (r *Record) indexFor(fingerprint uint32) (index, error) {
	if r.shelf.indexParts == 0 {
		return r.shelf.index, nil
	}
	first, _ := r.shelf.partOf(fingerprint)
	if last := &r.index; !last.loaded || last.first != first {
		in, _, err := r.open(r.shelf.entry(r.key, kindIndex, first), kindIndex, &last.buffer)
		last.loaded, last.first, last.index = err == nil, first, in.Rest()
		return last.index, err
	}
	return r.index.index, nil
}

// shelved returns an id's copies from the pages. An id that has changed is in several, and the last has all its copies.
func (r *Record) shelved(id event.Hash) (_ stored, page uint32, err error) {
	wanted := fingerprint(id)
	x, err := r.indexFor(wanted)
	var word [wordSize]byte
	binary.LittleEndian.PutUint32(word[:], wanted)
	if err != nil || !bytes.Contains(x, word[:]) {
		return nil, 0, err
	}
	r.likelyPages = r.likelyPages[:0]
	x.each(func(s slot) {
		if s.fingerprint == wanted {
			r.likelyPages = append(r.likelyPages, s.page)
		}
	})
	slices.Sort(r.likelyPages)
	for _, page := range slices.Backward(r.likelyPages) {
		copies, err := r.page(page)
		if from, to := copies.find(id); from < to || err != nil {
			return copies[from:to], page, err
		}
	}
	return nil, 0, nil
}

// page returns a page's copies. An expired page has none.
func (r *Record) page(number uint32) (stored, error) {
	in, _, err := r.open(r.shelf.entry(r.key, kindPage, number), kindPage, &r.entry)
	copies := stored(in.Rest())
	if !copies.wellFormed(r.family) {
		return nil, damaged(r.key)
	}
	return copies, err
}
