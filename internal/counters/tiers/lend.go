package tiers

import (
	"cmp"
	"encoding/binary"
	"path/filepath"

	"example.com/velocity/internal/storage/vfs"
)

// Listed returns the set's files, oldest first.
func (s Set) Listed() (listed []vfs.Listed) {
	for _, t := range s {
		for _, f := range t.present() {
			listed = append(listed, vfs.Listed{Name: filepath.Base(f.path()), ID: f.pages<<32 | uint64(f.checksum), Size: f.size()})
		}
	}
	return listed
}

// Check reads an id file of a manifest, or a copy of it, and returns vfs.ErrDamaged unless all of it is intact. It blocks.
func Check(handle vfs.File, name string, manifest []byte, pace func()) error {
	tiers, err := parseManifest("", manifest)
	for _, t := range tiers {
		for _, f := range t.present() {
			if f.path() == name {
				f.handle = handle
				return f.check(Job{Pace: func() error {
					pace()
					return nil
				}})
			}
		}
	}
	return cmp.Or(err, vfs.Damaged(name, "the manifest doesn't list it"))
}

func (f *file) check(job Job) error {
	buffer := buffers.Get().(*[stepSize]byte)
	defer buffers.Put(buffer)
	err := f.readTrailer()
	for at := uint64(0); at < f.pages && err == nil; {
		read := buffer[:min(stepSize, (f.pages-at)*pageSize)]
		_, err = f.handle.ReadAt(read, int64(at)*pageSize)
		for err = cmp.Or(err, job.Pace()); len(read) > 0 && err == nil; read, at = read[pageSize:], at+1 {
			if p := (*page)(read); p.sum(f.number, at) != binary.LittleEndian.Uint32(p[checksumAt:]) {
				err = vfs.Damaged(f.path(), "wrong checksum at offset %d", at*pageSize)
			}
		}
	}
	if err != nil {
		return err
	}
	return f.readBands(job, f.handle, len(f.shape.BandBytes()), func(int, int64) []byte { return buffer[:] })
}
