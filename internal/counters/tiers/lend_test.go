package tiers

import (
	"errors"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/must"
)

func TestACheckFindsDamageAnywhereInAFile(t *testing.T) {
	disk := simfs.New(1)
	s, info := newShelf(t, disk, "runs"), Info{First: start, Last: start}
	for seed := range uint64(3) {
		info.After, info.Through = info.Through, info.Through+100
		s.add(info, model{}.draw(rand.New(rand.NewPCG(seed, 0)), info))
	}
	for _, listed := range s.set.Listed() {
		path := filepath.Join("runs", listed.Name)
		check := func(file vfs.File) error { return Check(file, listed.Name, s.set.Encode(), func() {}) }
		for at := listed.Size - 1; at >= 0; at -= 7 {
			must.Succeed(t, vfs.With(disk, path, check))
			must.Succeed(t, disk.FlipByte(path, at))
			if err := vfs.With(disk, path, check); !errors.Is(err, vfs.ErrDamaged) {
				t.Fatalf("with a flip at %d of %d bytes, the check gives %v", at, listed.Size, err)
			}
			must.Succeed(t, disk.FlipByte(path, at))
		}
	}
}
