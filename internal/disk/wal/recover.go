package wal

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"example.com/velocity/internal/disk/frame"
	"example.com/velocity/internal/disk/vfs"
)

// A Recovery says what Open found.
//
// A last group that was damaged looks just like one that a crash interrupted, and an old copy of the folder looks
// like the real one. Only an End below the last position given to Config.Synced shows those.
type Recovery struct {
	// Start and End bound the records that were replayed. Start is the last released position that was stored.
	Start, End uint64
	// Damaged says that synced records after Start are missing. It is reported until they are released.
	Damaged bool
}

// A survey is what the first pass over the files learns.
type survey struct {
	spans  []span // of the intact groups, in order
	active int    // the last file with an intact group
	offset int64  // just after that group
}

func (l *Log) recover(replay func([]byte)) (Recovery, error) {
	files, err := l.listFiles()
	if err != nil {
		return Recovery{}, err
	}
	s, err := l.survey(files)
	if err != nil {
		return Recovery{}, err
	}
	found := s.judge(files)
	for _, f := range files {
		if f.end <= found.Start {
			continue
		}
		if err := l.replayFile(f, found.Start, replay); err != nil {
			return Recovery{}, err
		}
	}
	l.end, l.released = found.End, found.Start
	if err := l.resume(files, s); err != nil {
		for _, handle := range l.files.takeHandles() {
			err = errors.Join(err, handle.Close())
		}
		return Recovery{}, err
	}
	return found, nil
}

// listFiles returns the log's files in order, and removes half-made ones.
func (l *Log) listFiles() (files []*file, err error) {
	if err := l.cfg.FS.MkdirAll(l.cfg.Dir); err != nil {
		return nil, err
	}
	names, err := l.cfg.FS.List(l.cfg.Dir)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		path := filepath.Join(l.cfg.Dir, name)
		switch f, ok := parseName(name); {
		case ok:
			files = append(files, f)
		case strings.HasSuffix(name, nameSuffix):
			return nil, fmt.Errorf("%s is in a format that this version doesn't read", path)
		case strings.HasSuffix(name, vfs.TempSuffix):
			if err := l.cfg.FS.RemoveAll(path); err != nil {
				return nil, err
			}
		}
	}
	return files, l.cfg.FS.SyncDir(l.cfg.Dir)
}

func (l *Log) survey(files []*file) (s survey, err error) {
	for i, f := range files {
		err := l.eachGroup(f, func(_ []byte, group span, end int) {
			s.spans, s.active, s.offset, f.end = append(s.spans, group), i, int64(end), group.end
		})
		if err != nil {
			return s, err
		}
	}
	return s, nil
}

// eachGroup notes a file's size, and visits its intact groups, each with the offset after it.
func (l *Log) eachGroup(f *file, visit func(body []byte, group span, end int)) error {
	return vfs.With(l.cfg.FS, l.path(f), func(handle vfs.File) error {
		defer handle.Evict() // cached pages would slow the direct writes down
		stored, err := vfs.Stored(handle)
		if err != nil {
			return err
		}
		f.size = stored.Size()
		return frame.EachPadded(stored, f.salt, func(_, end int, body []byte) error {
			if group, err := decodeGroup(body, func([]byte, uint64) {}); err == nil {
				visit(body, group, end)
			}
			return nil
		})
	})
}

// judge looks for holes. Groups are written one at a time, so only the last can be torn: a hole before an intact
// group is damage.
func (s *survey) judge(files []*file) (found Recovery) {
	for _, group := range s.spans {
		found.Start = max(found.Start, group.released)
	}
	found.End = found.Start
	for _, group := range s.spans {
		found.Damaged = found.Damaged || group.start > found.End
		found.End = max(found.End, group.end)
	}
	if s.lostNewerFile(files) {
		// Skipping a position leaves a hole, which keeps the damage known after the evidence is written over.
		found.End, found.Damaged = found.End+1, true
	}
	return found
}

// lostNewerFile reports whether file numbers show that groups may have followed the last intact one.
func (s *survey) lostNewerFile(files []*file) bool {
	if len(files) == 0 {
		return false
	}
	rest := files[s.active:]
	return len(s.spans) == 0 && files[0].number != 1 || rest[len(rest)-1].number-rest[0].number >= uint64(len(rest))
}

func (l *Log) replayFile(f *file, start uint64, replay func([]byte)) error {
	var reached uint64
	err := l.eachGroup(f, func(body []byte, group span, _ int) {
		reached = group.end
		_, _ = decodeGroup(body, func(record []byte, end uint64) { // eachGroup has decoded it once
			if end > start && len(record) > 0 {
				replay(slices.Clone(record))
			}
		})
	})
	if err == nil && reached != f.end {
		return vfs.Damaged(l.path(f), "changed between two reads")
	}
	return err
}

// resume sets the files up so that the next group follows the last intact one.
func (l *Log) resume(files []*file, found survey) (err error) {
	s := &l.files
	*s = fileSet{
		active: &file{}, offset: found.offset, activeFrom: l.cfg.Host.Now(), released: l.released,
		maxSize: l.cfg.FileSize, wantedSize: min(firstFileSize, l.cfg.FileSize),
	}
	if len(files) == 0 {
		if err := l.create(s.wantedSize, func() {}); err != nil {
			return err
		}
		s.active, s.spare = s.spare[0], nil
		return nil
	}
	s.full, s.active, s.spare = slices.Clone(files[:found.active]), files[found.active], files[found.active+1:]
	s.lastNumber = files[len(files)-1].number
	for _, f := range files[found.active:] {
		if f.handle, err = l.cfg.FS.OpenDirect(l.path(f)); err != nil {
			return err
		}
	}
	return nil
}
