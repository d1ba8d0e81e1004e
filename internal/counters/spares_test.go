package counters_test

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/must"
)

// spares counts the files that are neither the manifest nor a published run.
func (s *story) spares() int { return len(s.disk.Files(runsDir)) - 1 - s.Stats().Runs }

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
	return snapshot.Runs.Mergeable(s.defs().Retention()) != nil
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

// filesWithCard returns those that have the low bits of a card's key, which a run keeps as they are.
func (s *story) filesWithCard(card int) []string {
	var row event.Row
	must.Get(row.Decode(auth{card: card, version: 1}.appendRow(nil, s.defs())))
	low := binary.LittleEndian.AppendUint32(nil, s.defs().Family(cardSlot).Key(&row.Event).Lo)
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
			if len(s.filesWithCard(1)) == 0 {
				t.Fatal("the card isn't found before its erasure")
			}
			s.erase(erasure{"card", 1, s.now + feature.Second})
			s.sync()
			s.sweep()
			s.await("the rebuild", func() bool { return !s.rebuilding })
			s.keepBusy()
			s.await("the removal of the former runs", s.Clean)
			if left := s.filesWithCard(1); len(left) > 0 {
				t.Fatalf("the card is still in %v", left)
			}
		})
	}
}
