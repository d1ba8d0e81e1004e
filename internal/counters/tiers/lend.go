package tiers

import (
	"encoding/binary"
	"path/filepath"
	"strconv"
	"strings"

	"example.com/velocity/internal/counters/runs"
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

// Check reads an id file, or a copy of it, and returns vfs.ErrDamaged unless its pages are intact. Open and Fit check the rest. It blocks.
func Check(file vfs.File, listed vfs.Listed, pace func()) error {
	number, err := strconv.ParseUint(strings.TrimSuffix(listed.Name, runs.IDFileSuffix), 10, 64)
	buffer := buffers.Get().(*[stepSize]byte)
	defer buffers.Put(buffer)
	for at, pages := uint64(0), listed.ID>>32; at < pages && err == nil; pace() {
		read := buffer[:min(stepSize, (pages-at)*pageSize)]
		_, err = file.ReadAt(read, int64(at)*pageSize)
		for ; len(read) > 0 && err == nil; read, at = read[pageSize:], at+1 {
			if p := (*page)(read); p.sum(number, at) != binary.LittleEndian.Uint32(p[checksumAt:]) {
				err = vfs.Damaged(listed.Name, "wrong checksum at offset %d", at*pageSize)
			}
		}
	}
	return err
}
