package stream

import (
	"errors"
	"testing"

	"example.com/velocity/internal/disk/simfs"
	"example.com/velocity/internal/disk/vfs"
)

func FuzzCheckpoint(f *testing.F) {
	f.Add([]byte{formatVersion, 3, 9, 77, 2, 0, 1, 2, 4, 0, 0, 0})
	f.Add([]byte{formatVersion + 1})
	f.Fuzz(func(t *testing.T, data []byte) {
		disk := simfs.New(1)
		if err := errors.Join(disk.MkdirAll("/d"), vfs.WriteAtomic(disk, "/d/stream", data)); err != nil {
			t.Fatal(err)
		}
		g, at, err := Load(disk, "/d/stream")
		if errors.Is(err, vfs.ErrDamaged) {
			return
		} else if err != nil {
			t.Fatal(err)
		}
		if err := g.Save(disk, "/d/stream", at, func() {}); err != nil {
			t.Fatal(err)
		}
		again, atAgain, err := Load(disk, "/d/stream")
		if err != nil || atAgain != at || again.consumed != g.consumed || again.heads.Last() != g.heads.Last() {
			t.Fatalf("%+v came back as %+v: %v", at, atAgain, err)
		}
	})
}
