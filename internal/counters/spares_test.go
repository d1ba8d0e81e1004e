package counters_test

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/must"
)

// spares counts the files that are neither the manifest nor a published run.
func (s *story) spares() int {
	return len(s.disk.Files(runsDir)) - 1 - s.Stats().Runs - s.Stats().IDFiles
}

// beginSlowMerge makes runs of the card 1 until a merge of them begins, which takes 20 s.
func (s *story) beginSlowMerge() {
	for id := 0; ; id++ {
		s.record(auth{id: id, device: 1, card: 1, time: s.now})
		if s.streamAtOnce(); s.mergeable() {
			break
		}
		s.recompute()
	}
	s.process.Delay(host.Batch, 20*time.Second)
	s.recompute()
	s.process.Delay(host.Batch, 0)
}

func (s *story) mergeable() bool {
	snapshot := s.Snapshot()
	defer snapshot.Release()
	return snapshot.Runs.Mergeable() != nil
}

// keepBusy logs an event, for which the stream will wait a long time.
func (s *story) keepBusy() { s.record(auth{id: 100, device: 2, card: 2, time: s.now}) }

func TestNoSpareOutlastsAQuietSpellOrTheStore(t *testing.T) {
	for name, end := range map[string]func(*story){
		"quiet": (*story).streamAtOnce,
		"close": func(s *story) { s.Close(); s.await("the end of the store", s.Closed) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t)
			s.beginSlowMerge()
			s.keepBusy()
			s.await("the merge", func() bool { return s.Stats().Runs == 1 && s.Clean() })
			if s.spares() == 0 {
				t.Fatal("the merge left no spares")
			}
			end(s)
			s.await("the removal of the spares", func() bool { return s.spares() == 0 })
		})
	}
}

// filesWithCard returns those that have the low bits of the key of the card 1, which a run keeps as they are.
func (s *story) filesWithCard() []string {
	var row event.Row
	must.Get(row.Decode(auth{card: 1, version: 1}.appendRow(nil, s.defs())))
	low := binary.LittleEndian.AppendUint32(nil, s.defs().Group(cardSlot).Key(&row.Event).Lo)
	return slices.DeleteFunc(s.disk.Files(runsDir), func(path string) bool {
		file := must.Get(s.disk.Open(path))
		defer file.Close()
		return !bytes.Contains(must.Get(vfs.ReadAll(file)), low)
	})
}

func TestNoSpareKeepsAnErasedKey(t *testing.T) {
	for name, overtakesMerge := range map[string]bool{"spares from before": false, "a merge that the rebuild overtakes": true} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t)
			s.beginSlowMerge()
			if s.keepBusy(); !overtakesMerge {
				s.await("spares", func() bool { return s.Stats().Runs == 1 && s.Clean() && s.spares() > 0 })
			}
			if len(s.filesWithCard()) == 0 {
				t.Fatal("the card isn't found before its erasure")
			}
			s.erase(erasure{"card", 1, s.now + feature.Second})
			s.sync()
			s.sweep()
			s.await("the rebuild", func() bool { return !s.rebuilding })
			s.keepBusy()
			s.await("the removal of the former runs", s.Purged)
			if left := s.filesWithCard(); len(left) > 0 {
				t.Fatalf("the card is still in %v", left)
			}
		})
	}
}

// A stubbornFS refuses some changes to runs, as a full disk may.
type stubbornFS struct {
	vfs.FS
	refuses []string
	refused int
}

func (f *stubbornFS) unlessRefused(change, path string, do func() error) error {
	if slices.Contains(f.refuses, change) && strings.HasSuffix(path, ".run") {
		f.refused++
		return syscall.ENOSPC
	}
	return do()
}

func (f *stubbornFS) Remove(path string) error {
	return f.unlessRefused("remove", path, func() error { return f.FS.Remove(path) })
}

func (f *stubbornFS) Rename(from, to string) error {
	return f.unlessRefused("rename", from, func() error { return f.FS.Rename(from, to) })
}

// withStubbornSpares has spares with the card 1.
func withStubbornSpares(t *testing.T, refuses ...string) (*story, *stubbornFS) {
	s := newStory(t)
	files := &stubbornFS{FS: s.disk, refuses: refuses}
	s.cutPower()
	must.Succeed(t, s.bootOn(files))
	s.beginSlowMerge()
	s.keepBusy()
	s.await("spares", func() bool { return s.Stats().Runs == 1 && s.Clean() && s.spares() > 0 })
	return s, files
}

func TestARunThatTheDiskKeepsHoldsUpAnErasureUntilItIsGone(t *testing.T) {
	for _, refuses := range [][]string{{"rename"}, {"remove"}, {"rename", "remove"}} {
		t.Run(strings.Join(refuses, " and "), func(t *testing.T) {
			s, files := withStubbornSpares(t, refuses...)
			for id := range 300 { // enough to fill a spare
				s.record(auth{id: 200 + id, device: 2, card: 2, time: s.now})
			}
			s.sync()
			s.RecomputeEvery = 3 * time.Second
			s.await("a refusal", func() bool { return files.refused > 0 })
			s.erase(erasure{"card", 1, s.now + feature.Second})
			s.sync()
			s.sweep()
			s.await("the rebuild", func() bool { return !s.rebuilding })
			if s.sim.RunUntil(s.Purged, time.Minute) && len(s.filesWithCard()) > 0 {
				t.Fatalf("the store is clean, but the card is in %v", s.filesWithCard())
			}
			files.refuses = nil
			s.await("the removal of the former runs", s.Purged)
			if left := s.filesWithCard(); len(left) > 0 {
				t.Fatalf("the card is still in %v", left)
			}
		})
	}
}

func TestARunThatTheDiskKeepsDoesNotHoldUpClosing(t *testing.T) {
	s, files := withStubbornSpares(t, "remove")
	s.Close()
	s.await("the end of the store", s.Closed)
	refused := files.refused
	if s.sim.Run(time.Minute); refused == 0 || files.refused != refused {
		t.Fatalf("%d removals were tried until the end, and %d in all", refused, files.refused)
	}
}
