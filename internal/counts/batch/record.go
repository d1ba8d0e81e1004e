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
}

// A Record is what the batch view has on one key. It keeps its buffers from one Load to the next.
type Record struct {
	source Source
	family *feature.Family
	key    event.Hash

	head
	copies []stored                   // of a small key, sorted by id and time
	newest int64                      // of a large key: its latest event time
	lists  [feature.FamilySize][]byte // of a large key: each feature's encoded buckets

	value, entry []byte
	entryCopies  []stored
}

// Load reads a key's record. A key that the view doesn't have gives an empty one.
func (r *Record) Load(source Source, family *feature.Family, key event.Hash) error {
	r.source, r.family, r.key = source, family, key
	value, found, err := source.Get(key, r.value)
	if !found {
		r.head, r.copies = head{kind: kindSmall}, r.copies[:0]
		return err
	}
	r.value = value
	return r.decode(value)
}

func (r *Record) decode(value []byte) error {
	in := codec.NewReader(value)
	r.read(&in)
	r.copies = r.copies[:0]
	if !r.Large() {
		r.copies = readCopies(r.copies, &in, r.family)
		return checked(&in, r.key)
	}
	r.newest = in.Varint()
	for i := range r.family.Features {
		r.lists[i] = in.Bytes()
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
		for i := range r.copies {
			c := &r.copies[i]
			totals.Add(r.family, c.tallied&w.Holds(c.Time), &c.Fact)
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
	for i := range r.copies {
		if c := &r.copies[i]; c.tallied>>f.Bit&1 != 0 && c.Time >= from {
			dst.at(f.BucketStart(c.Time)).Total.Merge(f.Kind, tally.Of(f, &c.Fact))
		}
	}
	return dst, nil
}

// AppendCopies appends the key's copies of an id.
func (r *Record) AppendCopies(dst []tally.Copy, id event.Hash) ([]tally.Copy, error) {
	copies := r.copies
	if r.Large() {
		var err error
		if copies, err = r.idCopies(id); err != nil {
			return dst, err
		}
	}
	for i := range copies {
		if copies[i].ID == id {
			dst = append(dst, copies[i].Copy)
		}
	}
	return dst, nil
}

// idCopies returns a large key's copies of an id, which are valid until the next call.
func (r *Record) idCopies(id event.Hash) ([]stored, error) {
	in, _, err := r.open(idEntry(r.key, id), kindID)
	if err != nil {
		return nil, err
	}
	r.entryCopies = readCopies(r.entryCopies[:0], &in, r.family)
	return r.entryCopies, checked(&in, r.key)
}

// open reads one of a large key's entries, up to its body. That of a missing entry is empty.
func (r *Record) open(key event.Hash, kind byte) (_ codec.Reader, found bool, err error) {
	value, found, err := r.source.Get(key, r.entry)
	if !found {
		return codec.Reader{}, false, err
	}
	r.entry = value
	in := codec.NewReader(value)
	if in.Byte() != kind {
		in.Fail()
	}
	return in, true, checked(&in, key)
}

// Latest returns a time in the latest bucket of a distinct feature's member, or tally.Never.
func (r *Record) Latest(f *feature.Feature, member event.Hash) (int64, error) {
	if !r.Large() {
		for i := range r.copies {
			if c := &r.copies[i]; c.tallied>>f.Bit&1 != 0 && c.Member(f) == member {
				return c.Time, nil
			}
		}
		return tally.Never, nil
	}
	in, _, err := r.open(memberEntry(r.key, f, member), kindMember)
	if b := (Bucket{}); b.readNext(&in, f, tally.Never) {
		return b.Start, checked(&in, r.key)
	}
	return tally.Never, err
}

// Empty reports whether the view has nothing on the key.
func (r *Record) Empty() bool { return !r.Large() && len(r.copies) == 0 }

// Large reports whether the key's ids and members have entries of their own, which a Probe looks up.
func (r *Record) Large() bool { return r.kind == kindLarge }

// PrefetchProbe lists the filter lines that a Probe of a fact touches if the key is large.
func (v *Version) PrefetchProbe(lines *prefetch.List, family *feature.Family, key event.Hash, fact *feature.Fact) {
	v.Prefetch(lines, idEntry(key, fact.ID))
	for m := fact.Counts; m != 0; m &= m - 1 {
		if f := tally.First(family, m); f.Kind == feature.Distinct {
			v.Prefetch(lines, memberEntry(key, f, fact.Member(f)))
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
