package shardlog

import (
	"errors"
	"path/filepath"
	"testing"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/vfs"
)

// readRemains returns how many of the model's entries can't be read from the folder.
func (h *harness) readRemains() (unread int) {
	options := testOptions
	options.Scheduled = func(host.Priority) vfs.FS { return h.disk }
	remains, err := OpenRemains(testDir, options)
	h.must(err)
	for index := h.log.First(); index <= h.log.Last(); index++ {
		err := remains.Scan(index, index, func(e Entry) error {
			h.mustEqual(e, h.history[h.acked].at(index))
			return nil
		})
		if errors.Is(err, vfs.ErrDamaged) {
			unread++
		} else {
			h.must(err)
		}
		h.must(remains.RemoveRemains(index + 1))
	}
	return unread
}

func TestTheRemainsOfALogWithoutAManifestHaveEveryEntry(t *testing.T) {
	for seed := range uint64(80) {
		h := anyHarness(t, seed)
		h.openWhole()
		h.must(h.work(60))
		h.must(h.disk.FlipByte(filepath.Join(testDir, manifestName), 9))
		if unread := h.readRemains(); unread > 0 {
			t.Errorf("seed %d: %d entries can't be read", seed, unread)
		}
	}
}

func TestTheRemainsOfALogLackOnlyADamagedBatch(t *testing.T) {
	h := newHarness(t, 1)
	options := testOptions
	options.FileSize = 1 << 20
	log, err := Open(h.disk, testDir, options)
	h.must(err)
	for index := uint64(1); index <= 5; index++ {
		e := Entry{Index: index, Term: 1, Data: []byte{byte(index)}}
		h.must(log.Append([]Entry{e}, State{Term: 1, Commit: index}))
		h.log, h.history[0].entries = log, append(h.history[0].entries, e)
	}
	h.must(h.disk.FlipByte(log.path(log.view.Load().active.name()), 2*vfs.BlockSize+20))
	if unread := h.readRemains(); unread != 1 {
		t.Errorf("%d entries can't be read", unread)
	}
}
