package tiers

import (
	"encoding/binary"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/storage/vfs"
)

// Encode returns what a manifest says of the set.
func (s Set) Encode() (dst []byte) {
	for _, t := range s {
		dst = codec.AppendUvarints(dst, t.After, t.Through, uint64(t.First), uint64(t.Last), uint64(t.Clock), uint64(t.Version))
		dst = codec.AppendUvarints(dst, t.parts, t.pages, t.filter.Pieces, t.filter.Blocks, uint64(t.filter.Planes))
		dst = codec.AppendUvarints(dst, uint64(t.counts.Keys), uint64(t.counts.Entries), uint64(t.counts.Long), t.digest)
		for stay := range stays {
			dst = codec.AppendUvarints(dst, uint64(t.counts.ByStay[stay]), uint64(t.Departures[stay]))
		}
		dst = codec.AppendUvarints(dst, t.from, uint64(len(t.present())))
		for _, f := range t.present() {
			dst = binary.LittleEndian.AppendUint32(codec.AppendUvarints(dst, f.number, f.pages-t.pages), f.checksum)
		}
	}
	return dst
}

// parseManifest is the inverse of Encode. The files lie in a directory, but have no Folder yet, and aren't open.
func parseManifest(dir string, manifest []byte) (tiers []*Tier, _ error) {
	for in := codec.NewReader(manifest); in.Len() > 0; {
		t := new(Tier)
		t.After, t.Through, t.First, t.Last = in.Uvarint(), in.Uvarint(), int64(in.Uvarint()), int64(in.Uvarint())
		t.Clock, t.Version = int64(in.Uvarint()), uint32(in.Uvarint())
		t.parts, t.pages, t.filter.Pieces, t.filter.Blocks, t.filter.Planes = in.Uvarint(), in.Uvarint(), in.Uvarint(), in.Uvarint(), int(in.Uvarint())
		t.counts, t.digest = Counts{Keys: int64(in.Uvarint()), Entries: int64(in.Uvarint()), Long: int64(in.Uvarint())}, in.Uvarint()
		for stay := range stays {
			t.counts.ByStay[stay], t.Departures[stay] = int64(in.Uvarint()), int64(in.Uvarint())
		}
		t.from = in.Uvarint()
		t.files = make([]*file, t.firstPart())
		for range in.Count() {
			next := &file{dir: dir, number: in.Uvarint(), pages: t.pages + in.Uvarint(), checksum: in.Uint32(), shape: t.filter}
			next.listed.Store(true)
			t.files = append(t.files, next)
		}
		if in.Err() != nil {
			return nil, vfs.Damaged(dir, "the manifest's list of id files is malformed")
		}
		tiers = append(tiers, t)
	}
	return tiers, nil
}
