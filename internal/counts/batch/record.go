package batch

import (
	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/counts/tally"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/machine/prefetch"
)

// A Source reads values of one Version. It copies a value to the start of buf, or to a larger slice.
type Source interface {
	Get(key event.Hash, buf []byte) (value []byte, found bool, err error)
	Marker() event.Marker
}

// A Record is what the batch view has on one key. It keeps its buffers from one Load to the next.
type Record struct {
	source Source
	family *feature.Family
	key    event.Hash

	head
	copies stored                     // all of a small key's, or those of a large key that are in no page yet
	newest int64                      // of a large key: its latest event time
	lists  [feature.FamilySize][]byte // of a large key: each feature's encoded buckets
	shelf  shelf                      // of a large key

	value, entry []byte
	index        loadedIndex
	likelyPages  []uint32
}

// Load reads a key's record. A key that the view doesn't have gives an empty one.
func (r *Record) Load(source Source, family *feature.Family, key event.Hash) error {
	r.reset(source, family, key)
	return r.take(source.Get(key, r.value))
}

// take decodes the outcome of a Get into r.value.
func (r *Record) take(value []byte, found bool, err error) error {
	if !found {
		return err
	}
	r.value = value
	return r.decode(value)
}

func (r *Record) reset(source Source, family *feature.Family, key event.Hash) {
	r.source, r.family, r.key, r.head, r.copies = source, family, key, head{kind: kindSmall}, nil
}

func (r *Record) decode(value []byte) error {
	in := codec.NewReader(value)
	r.read(&in)
	if r.Large() {
		r.newest = in.Varint()
		for i := range r.family.Features {
			r.lists[i] = in.Bytes()
		}
		r.shelf.read(&in)
		r.index.loaded = false
	}
	r.copies = in.Rest()
	if !r.copies.wellFormed(r.family) {
		in.Fail()
	}
	return checked(&in, r.key)
}

// Correction returns the key's snapshot.Snapshot.Correction as of a moment.
func (r *Record) Correction(asOf int64) uint64 {
	if asOf >= r.correction.until {
		return 0
	}
	return r.correction.index
}

// AddTo merges the key's windows into totals.
func (r *Record) AddTo(totals *tally.Totals, w *tally.Window) error {
	if !r.Large() {
		var one tally.Copy
		for c := r.copies; len(c) > 0; c = c.rest() {
			if mask := c[talliedAt] & w.Holds(c.time()); mask != 0 {
				c.decode(&one)
				totals.Add(r.family, mask, &one.Fact)
			}
		}
		return nil
	}
	for i, f := range r.family.Features {
		total, ok := totalFrom(r.lists[i], f, w.Starts[i])
		if !ok {
			return damaged(r.key)
		}
		totals[i].Merge(f.Kind, total)
	}
	return nil
}

// buckets appends a feature's buckets that start at from or later.
func (r *Record) buckets(dst buckets, f *feature.Feature, from int64) (buckets, error) {
	if r.Large() {
		in := codec.NewReader(r.lists[f.Bit])
		dst = readBuckets(dst, &in, f, from)
		return dst, checked(&in, r.key)
	}
	var one tally.Copy
	for c := r.copies; len(c) > 0; c = c.rest() {
		if c[talliedAt]>>f.Bit&1 != 0 && c.time() >= from {
			c.decode(&one)
			dst.at(f.BucketStart(one.Time)).Total.Merge(f.Kind, tally.Of(f, &one.Fact))
		}
	}
	return dst, nil
}

// AppendCopies appends the key's copies of an id.
func (r *Record) AppendCopies(dst []tally.Copy, id event.Hash) ([]tally.Copy, error) {
	copies, _, err := r.idCopies(id)
	for c := copies; len(c) > 0; c = c.rest() {
		dst = append(dst, tally.Copy{})
		c.decode(&dst[len(dst)-1])
	}
	return dst, err
}

// idCopies returns the key's copies of an id, which are valid until the next call, and their page or inRecord.
func (r *Record) idCopies(id event.Hash) (_ stored, page uint32, err error) {
	if from, to := r.copies.find(id); from < to || !r.Large() {
		return r.copies[from:to], inRecord, nil
	}
	return r.shelved(id)
}

// open reads one of a large key's entries into buf, up to its body. That of a missing entry is empty.
func (r *Record) open(key event.Hash, kind byte, buf *[]byte) (_ codec.Reader, found bool, err error) {
	value, found, err := r.source.Get(key, *buf)
	if !found {
		return codec.Reader{}, false, err
	}
	*buf = value
	in := codec.NewReader(value)
	if in.Byte() != kind {
		in.Fail()
	}
	return in, true, checked(&in, key)
}

// Latest returns a time in the latest bucket of a distinct feature's member, or tally.Never.
func (r *Record) Latest(f *feature.Feature, member event.Hash) (int64, error) {
	if !r.Large() {
		if c := r.copies.tallying(f, member); len(c) > 0 {
			return c.time(), nil
		}
		return tally.Never, nil
	}
	return r.latestMarked(f, r.source.Marker().Mark(member))
}

// latestMarked is Latest for a large key, given the member's mark.
func (r *Record) latestMarked(f *feature.Feature, mark event.Hash) (int64, error) {
	in, _, err := r.open(memberEntry(r.key, f, mark), kindMember, &r.entry)
	if b := (Bucket{}); b.readNext(&in, f, tally.Never) {
		return b.Start, checked(&in, r.key)
	}
	return tally.Never, err
}

// Empty reports whether the view has nothing on the key.
func (r *Record) Empty() bool { return !r.Large() && len(r.copies) == 0 }

// Large reports whether the key has pages and members' entries, which a Probe looks up.
func (r *Record) Large() bool { return r.kind == kindLarge }

// PrefetchProbe lists the filter lines that a Probe touches for a fact's members, if the key is large.
func (v *Version) PrefetchProbe(lines *prefetch.List, family *feature.Family, key event.Hash, fact *feature.Fact) {
	for m := fact.Counts; m != 0; m &= m - 1 {
		if f := tally.First(family, m); f.Kind == feature.Distinct {
			v.Prefetch(lines, memberEntry(key, f, v.marker.Mark(fact.Member(f))))
		}
	}
}

// Probe sets prior to what the batch view means for a fact on the key. It appends the id's copies to dst.
func (r *Record) Probe(dst []tally.Copy, fact *feature.Fact, prior *tally.Prior, idMemory int64) ([]tally.Copy, error) {
	prior.Reset(fact)
	if r.Empty() {
		return dst, nil
	}
	dst, err := r.AppendCopies(dst, fact.ID)
	prior.Observe(fact, dst, idMemory)
	for m := fact.Counts; m != 0 && err == nil; m &= m - 1 {
		if f := tally.First(r.family, m); f.Kind == feature.Distinct {
			prior.Latest[f.Bit], err = r.Latest(f, fact.Member(f))
		}
	}
	return dst, err
}
