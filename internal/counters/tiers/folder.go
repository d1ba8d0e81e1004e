package tiers

import (
	"encoding/binary"
	"fmt"
	"path/filepath"
	"sync/atomic"

	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/storage/vfs"
)

// A Folder is the id files of one replica. They lie beside its runs, and the runs' manifest names them, so that the two
// change in one step. It is safe for concurrent use.
type Folder struct {
	disk *runs.Folder

	lastNumber atomic.Uint64
	memory     atomic.Int64 // of the filters in RAM
	reads      atomic.Int64
	probing    atomic.Int32 // the probes that may be using a filter which has been replaced
}

// Open follows that of the runs. It returns the published tiers, retained once, and removes every other id file.
// It reads no filter: see Set.Fit. It blocks.
func Open(disk *runs.Folder) (*Folder, Set, error) {
	f := &Folder{disk: disk}
	set, err := f.decode(disk.IDs, (*file).open)
	if err == nil {
		err = f.removeAllBut(set)
	}
	if err != nil {
		set.Release()
		return f, nil, err
	}
	return f, set, nil
}

func (f *Folder) pathOf(number uint64) string {
	return filepath.Join(f.disk.Dir, fmt.Sprintf("%012d%s", number, runs.IDFileSuffix))
}

func (f *Folder) removeAllBut(set Set) error {
	kept := map[string]bool{}
	for _, t := range set {
		for _, file := range t.present() {
			kept[file.path()] = true
		}
	}
	return f.disk.RemoveStrays(func(path string) bool { return filepath.Ext(path) == runs.IDFileSuffix && !kept[path] })
}

// Publish has write put next in the manifest. The files that only former has go once nothing retains them. It blocks.
func Publish(former, next Set, write func(manifest []byte) error) error {
	kept := map[*file]bool{}
	for _, t := range next {
		for _, f := range t.present() {
			kept[f] = true
			f.listed.Store(true) // a failure may leave either manifest
		}
	}
	if err := write(next.Encode()); err != nil {
		return err
	}
	for _, t := range former {
		for _, f := range t.present() {
			f.listed.Store(kept[f])
		}
	}
	return nil
}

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

// decode calls open for each file. With an error, it returns the tiers that have any open.
func (f *Folder) decode(manifest []byte, open func(*file) error) (set Set, err error) {
	for in := codec.NewReader(manifest); in.Len() > 0 && err == nil; {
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
			next := &file{folder: f, number: in.Uvarint(), pages: t.pages + in.Uvarint(), checksum: in.Uint32(), shape: t.filter}
			next.listed.Store(true)
			f.lastNumber.Store(max(f.lastNumber.Load(), next.number))
			if err = open(next); err != nil {
				break
			}
			t.files = append(t.files, next)
		}
		set = append(set, t.retained())
		if in.Err() != nil {
			err = vfs.Damaged(f.disk.Dir, "the manifest's list of id files is malformed")
		}
	}
	return set, err
}

// Memory returns the bytes of the filters that are in RAM.
func (f *Folder) Memory() int64 { return f.memory.Load() }

// Reads counts the pages that look-ups have read.
func (f *Folder) Reads() int64 { return f.reads.Load() }
