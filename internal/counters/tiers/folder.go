package tiers

import (
	"path/filepath"
	"sync/atomic"

	"example.com/velocity/internal/counters/runs"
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
	set, err := f.open()
	if err == nil {
		err = f.removeAllBut(set)
	}
	if err != nil {
		set.Release()
		return f, nil, err
	}
	return f, set, nil
}

// open returns the tiers of the manifest. With an error, it returns those that have any file open.
func (f *Folder) open() (set Set, _ error) {
	listed, err := parseManifest(f.disk.Dir, f.disk.IDs)
	for i := 0; i < len(listed) && err == nil; i++ {
		t := listed[i]
		for at := t.firstPart(); at < len(t.files) && err == nil; at++ {
			next := t.files[at]
			next.folder = f
			f.lastNumber.Store(max(f.lastNumber.Load(), next.number))
			if err = next.open(); err != nil {
				t.files = t.files[:at]
			}
		}
		set = append(set, t.retained())
	}
	return set, err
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

// Memory returns the bytes of the filters that are in RAM.
func (f *Folder) Memory() int64 { return f.memory.Load() }

// Reads counts the pages that look-ups have read.
func (f *Folder) Reads() int64 { return f.reads.Load() }
