package schedule

import (
	"bytes"
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

const (
	longestTear = 4096                   // the most bytes that a file loses from its end
	freezing    = 200 * time.Millisecond // for a paused node's last system calls to end
)

// wipe empties nodes' folders. As soon as they say that they are ready it kills other nodes, so that
// shards depend on their having caught up.
func (s *Schedule) wipe(ctx context.Context) error {
	victims := s.minority()
	if err := s.spoil(ctx, victims, s.emptyFolder); err != nil {
		return err
	}
	s.kind = "kill"
	return s.killOnly(ctx, tolerable(s.shards, shuffled(s.random, s.others(victims)), len(victims)))
}

func (s *Schedule) rollback(ctx context.Context) error {
	victims := s.minority()
	older := func(node string) string { return s.Cluster.DataDir(node) + ".older" }
	keep := func(node string) error { return os.CopyFS(older(node), os.DirFS(s.Cluster.DataDir(node))) }
	err := s.fault(ctx, victims,
		each(victims, s.Cluster.Pause), wait(freezing), each(victims, keep), each(victims, s.Cluster.Resume),
		s.serving(victims), s.hold)
	if err != nil {
		return err
	}
	return s.spoil(ctx, victims, func(node string) error {
		if err := os.RemoveAll(s.Cluster.DataDir(node)); err != nil {
			return err
		}
		return os.Rename(older(node), s.Cluster.DataDir(node))
	})
}

func (s *Schedule) flip(ctx context.Context) error {
	return s.damage(ctx, func(content []byte, used int) []byte {
		content[s.random.IntN(used)] ^= 1 << s.random.IntN(8)
		return content
	})
}

func (s *Schedule) tear(ctx context.Context) error {
	return s.damage(ctx, func(content []byte, used int) []byte {
		kept := used - 1 - s.random.IntN(min(used, longestTear))
		if s.coin() {
			return content[:kept]
		}
		clear(content[kept:])
		return content
	})
}

// damage edits a file on each victim. The disks count as bad until an audit has read them, since damage
// that nothing has found yet could meet the next fault's.
func (s *Schedule) damage(ctx context.Context, edit func(content []byte, used int) []byte) error {
	victims := s.minority()
	audited := func(ctx context.Context) error {
		return s.Recorder.Await(ctx, "a clean audit after damage", s.Workload.Audit)
	}
	return s.spoil(ctx, victims, func(node string) error {
		path, content, err := s.anyFile(s.Cluster.DataDir(node))
		if err != nil {
			return err
		}
		s.say("damaging %s", path)
		return os.WriteFile(path, edit(content, usedLength(content)), 0o600)
	}, audited, s.ready(victims))
}

// spoil kills nodes, harms their folders and restarts them, half of the time as if after a reboot.
func (s *Schedule) spoil(ctx context.Context, victims []string, harm func(node string) error, afterwards ...step) error {
	return s.fault(ctx, victims,
		s.crash(victims), each(s.sometimes(victims), s.Cluster.Reboot), each(victims, harm), s.endure(victims),
		s.restart(victims), inOrder(afterwards...))
}

func (s *Schedule) emptyFolder(node string) error {
	dir := s.Cluster.DataDir(node)
	s.say("emptying %s", dir)
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	return os.Mkdir(dir, 0o700)
}

// usedLength leaves out the zeros at the end of a preallocated file.
func usedLength(content []byte) int { return len(bytes.TrimRight(content, "\x00")) }

// anyFile picks a file that holds something. It draws a folder at a time, so that the many files of
// the shards don't crowd out the few of the write-ahead log.
func (s *Schedule) anyFile(dir string) (path string, content []byte, err error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return "", nil, err
	}
	for _, entry := range shuffled(s.random, entries) {
		path = filepath.Join(dir, entry.Name())
		if entry.IsDir() {
			path, content, err = s.anyFile(path)
		} else {
			content, err = os.ReadFile(path)
		}
		if err == nil && usedLength(content) > 0 {
			return path, content, nil
		}
	}
	return "", nil, &fs.PathError{Op: "finding a file to damage in", Path: dir, Err: fs.ErrNotExist}
}
