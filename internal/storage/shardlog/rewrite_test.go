package shardlog

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/must"
)

const secretEntries = 60

func secretData(index uint64) []byte {
	return fmt.Appendf(bytes.Repeat([]byte{'.'}, 900), "secret %d", index)
}

func redact(e Entry) []byte {
	if !bytes.Contains(e.Data, []byte("secret")) {
		return nil
	}
	return bytes.ReplaceAll(e.Data, []byte("secret"), nil)
}

// logWithSecrets has a sealed file, plain ones and an active one, and an uncommitted last entry.
func logWithSecrets(t *testing.T, seed uint64) *harness {
	h := newHarness(t, seed)
	h.must(h.open())
	for index := uint64(1); index <= secretEntries; index++ {
		h.must(h.log.Append([]Entry{{Index: index, Term: 1, Data: secretData(index)}},
			State{Term: 1, Commit: index - 1, Time: int64(index)}))
	}
	h.must(h.log.Archive.Seal(func() {}))
	return h
}

func (h *harness) rewriteAll() (done bool, err error) {
	before, err := h.log.Roll()
	if err != nil {
		return false, err
	}
	return rewriteAll(h.log, before)
}

func TestARewriteWaitsForTheCommitAndSurvivesACrashAtAnyStep(t *testing.T) {
	for step, finished := 1, false; !finished; step++ {
		h := logWithSecrets(t, uint64(step))
		if done, err := h.rewriteAll(); done || err != nil {
			t.Fatalf("with an uncommitted entry, a rewrite gave %v, %v", done, err)
		}
		h.must(h.log.Append(nil, State{Term: 1, Commit: secretEntries, Time: secretEntries}))
		h.disk.CrashAfter(step)
		finished, _ = h.rewriteAll()
		h.disk.Crash()

		h.must(h.open())
		if !finished {
			_, err := h.rewriteAll()
			h.must(err)
		}
		h.must(h.log.Scan(1, secretEntries, func(e Entry) error {
			if want := redact(Entry{Data: secretData(e.Index)}); !bytes.Equal(e.Data, want) {
				return fmt.Errorf("after a crash at step %d, entry %d ends in %q", step, e.Index, e.Data[900:])
			}
			return nil
		}))
		if files, listed := h.disk.Files(testDir), len(h.log.view.Load().full); len(files) != listed+2 {
			t.Fatalf("after a crash at step %d, the log lists %d full files, and the folder has %v", step, listed, files)
		}
	}
}

// A meddlingFS calls a function before a file is opened or cut, which then fails if that does.
type meddlingFS struct {
	vfs.FS
	before func(step string) error
}

func (m meddlingFS) Open(path string) (vfs.File, error) {
	if err := m.before("open"); err != nil {
		return nil, err
	}
	f, err := m.FS.Open(path)
	return meddledFile{f, m}, err
}

type meddledFile struct {
	vfs.File
	fs meddlingFS
}

func (f meddledFile) Truncate(size int64) error {
	if err := f.fs.before("cut"); err != nil {
		return err
	}
	return f.File.Truncate(size)
}

func TestARewriteIsNotDoneWhileAnExpiredFileIsOnDisk(t *testing.T) {
	for name, test := range map[string]struct {
		step string
		err  error
	}{"slow": {"open", nil}, "can't be opened": {"open", syscall.EMFILE}, "can't be cut": {"cut", syscall.ENOSPC}} {
		t.Run(name, func(t *testing.T) {
			h := logWithSecrets(t, 1)
			h.must(h.log.Append(nil, State{Term: 1, Commit: secretEntries, Time: secretEntries}))
			before, err := h.log.Roll()
			h.must(err)
			rewrite := func() (done bool) {
				done, _ = rewriteAll(h.log, before)
				if files, listed := h.disk.Files(testDir), len(h.log.view.Load().full); done && len(files) != listed+2 {
					t.Errorf("the log lists %d full files, and the folder has %v", listed, files)
				}
				return done
			}
			met := false
			h.log.options.Scheduled = func(host.Priority) vfs.FS {
				return meddlingFS{h.disk, func(step string) error {
					if met || step != test.step {
						return nil
					}
					met = true
					rewrite()
					return test.err
				}}
			}
			if err := h.log.Expire(secretEntries+1, secretEntries+1); !met || !errors.Is(err, test.err) {
				t.Fatalf("the expiry gave %v; it was meddled with: %v", err, met)
			}
			if !rewrite() {
				h.must(h.open())
				if !rewrite() {
					t.Error("the rewrite never ends")
				}
			}
		})
	}
}

// rewriteAll takes steps for as long as they lead anywhere.
func rewriteAll(l *Log, before uint64) (done bool, err error) {
	r := &Rewriting{Before: before, Edit: redact}
	for last := uint64(1); !done && err == nil && r.next != last; {
		last = r.next
		done, err = l.Archive.Rewrite(r, func() {})
	}
	return done, err
}

func TestARewritingByKeyUnpacksOnlyItsSpansAndKeepsTheIndex(t *testing.T) {
	h := busyLog(t, 1, 200)
	h.must(h.packAll(testPacking))
	m := h.history[h.acked]
	secret, before, shown := m.at(20).Data, h.log.view.Load().full, 0
	r := &Rewriting{Before: before[h.segments()-1].number + 1, Keys: Keys{xxhash.Sum64(secret)}, Edit: func(e Entry) []byte {
		shown++
		if bytes.Equal(e.Data, secret) {
			return []byte("erased")
		}
		return nil
	}}
	for done := false; !done; {
		done = must.Get(h.log.Archive.Rewrite(r, func() {}))
	}
	changed := slices.DeleteFunc(slices.Clone(h.log.view.Load().full), func(f file) bool { return slices.Contains(before, f) })
	if found := h.find(secret, Span{To: 30}); len(changed) != 1 || shown > 12 || len(found) > 0 {
		t.Errorf("%d files were written again, %d entries were unpacked, and the index names %v", len(changed), shown, found)
	}
	m.entries[20-h.log.First()].Data = []byte("erased")
	h.must(h.log.Scan(h.log.First(), h.log.Last(), func(e Entry) error {
		if !bytes.Equal(e.Data, m.at(e.Index).Data) {
			t.Errorf("entry %d has changed", e.Index)
		}
		return nil
	}))
	h.verifyFind(&m)
}

func TestARewritingByKeyCleansTheFilesThatArePackedBetweenItsSteps(t *testing.T) {
	for name, size := range map[string]int64{"a draft": 1 << 30, "waiting segments": 40 << 10} {
		const count = 16 * 2 * filesInStep
		h := busyLog(t, 1, count)
		secret := h.history[h.acked].at(count - 40).Data
		edit := func(e Entry) []byte {
			if bytes.Equal(e.Data, secret) {
				return []byte("erased")
			}
			return nil
		}
		r := &Rewriting{Before: must.Get(h.log.Roll()), Keys: Keys{xxhash.Sum64(secret)}, Edit: edit}
		packing := Packing{Before: count, Size: size, Span: time.Hour, Edit: edit, EditedAge: time.Hour}
		for !must.Get(h.log.Archive.Rewrite(r, func() {})) {
			h.must(h.packAll(packing))
		}
		h.must(h.log.Scan(h.log.First(), h.log.Last(), func(e Entry) error {
			if bytes.Equal(e.Data, secret) {
				t.Errorf("beside %s, the rewriting is done, and entry %d is as it was", name, e.Index)
			}
			return nil
		}))
	}
}
