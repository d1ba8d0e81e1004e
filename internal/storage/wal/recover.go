package wal

import (
	"errors"
	"io/fs"
	"slices"

	"example.com/velocity/internal/storage/frame"
	"example.com/velocity/internal/storage/vfs"
)

// A Recovery says what Open found.
//
// A last group that was damaged looks just like one that a crash interrupted, and an old copy of the folder looks
// like the real one. Only an End below the last position given to Config.Synced shows those.
type Recovery struct {
	// Start and End bound the records that were replayed. Start is the last released position that was stored.
	Start, End uint64
	// HoleEnd is the end of the last synced records after Start that are missing, or zero. It is reported until they are released.
	HoleEnd uint64
	// Forgot says that some record was appended, never synced, and isn't replayed. It is reported until the witness has
	// given up its proofs. An empty witness can't tell.
	Forgot bool
}

// Damaged reports whether the log has a hole.
func (r Recovery) Damaged() bool { return r.HoleEnd != 0 }

// A survey is what the first pass over the files learns.
type survey struct {
	spans   []span   // of the intact groups, in order
	anchors []uint64 // of the same
	active  int      // the last file with an intact group
	offset  int64    // just after that group
}

func (l *Log) recover(replay func(int, []byte)) (Recovery, error) {
	files, err := l.folder.list()
	if err == nil && len(files) == 0 && l.cfg.Existed {
		files, err = l.folder.startAfterLoss(min(firstFileSize, l.cfg.FileSize))
	}
	if err != nil {
		return Recovery{}, err
	}
	var s survey
	if err := s.add(l.folder, files, 0); err != nil {
		return Recovery{}, err
	}
	if err := l.rescue(files, &s); err != nil {
		return Recovery{}, err
	}
	found := s.judge(files)
	found.Forgot = l.cfg.Witness.Forgot()
	if err := l.folder.replayAll(files, found.Start, replay); err != nil {
		return Recovery{}, err
	}
	l.end, l.released, l.holeEnd = found.End, found.Start, found.HoleEnd
	if err := l.resume(files, s); err != nil {
		return Recovery{}, errors.Join(err, closeAll(l.files.takeHandles()))
	}
	return found, nil
}

// Read replays a log as Open does, but writes no record. A missing folder has none.
func Read(disk vfs.FS, dir string, version int, replay func(version int, record []byte)) (Recovery, error) {
	if _, err := disk.List(dir); errors.Is(err, fs.ErrNotExist) {
		return Recovery{}, nil
	}
	d := newFolder(Config{FS: disk, Dir: dir, Version: version})
	files, err := d.list()
	if err != nil {
		return Recovery{}, err
	}
	var s survey
	if err := s.add(d, files, 0); err != nil {
		return Recovery{}, err
	}
	found := s.judge(files)
	return found, d.replayAll(files, found.Start, replay)
}

// startAfterLoss makes a file whose number shows, to this and any later Open, that earlier ones are missing.
func (d *folder) startAfterLoss(size int64) ([]*file, error) {
	d.lastNumber = 1
	f, err := d.create(size)
	if err != nil {
		return nil, err
	}
	err, f.handle = f.handle.Close(), nil
	return []*file{f}, err
}

// add surveys the files from one on. It does no harm to survey the last ones twice.
func (s *survey) add(d *folder, files []*file, from int) error {
	for i := from; i < len(files); i++ {
		f := files[i]
		err := d.eachGroup(f, func(g storedGroup) {
			s.spans, s.anchors = append(s.spans, g.span), append(s.anchors, g.anchor)
			s.active, s.offset, f.end = i, g.next, g.end
		})
		if err != nil {
			return err
		}
	}
	return nil
}

type storedGroup struct {
	span
	body   []byte
	anchor uint64
	next   int64 // the offset after it
}

// eachGroup notes a file's size, and visits its intact groups.
func (d *folder) eachGroup(f *file, visit func(storedGroup)) error {
	return vfs.With(d.fs, d.path(f), func(handle vfs.File) error {
		defer handle.Evict() // cached pages would slow the direct writes down
		stored, err := vfs.Stored(handle)
		if err != nil {
			return err
		}
		f.size = stored.Size()
		header := make([]byte, frame.HeaderSize)
		return frame.EachPadded(stored, f.salt, func(start, end int, body []byte) error {
			if _, err := stored.ReadAt(header, int64(start)); err != nil {
				return err
			}
			if group, err := decodeGroup(body, func([]byte, uint64) {}); err == nil {
				visit(storedGroup{group, body, anchorOf(f.salt, header), int64(end)})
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
		if group.start > found.End {
			found.HoleEnd = group.start
		}
		found.End = max(found.End, group.end)
	}
	if s.lostNewerFile(files) {
		// Skipping a position leaves a hole, which keeps the damage known after the evidence is written over.
		found.End, found.HoleEnd = found.End+1, found.End+1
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

func (d *folder) replayAll(files []*file, start uint64, replay func(int, []byte)) error {
	for _, f := range files {
		if f.end <= start {
			continue
		}
		if err := d.replay(f, start, replay); err != nil {
			return err
		}
	}
	return nil
}

func (d *folder) replay(f *file, start uint64, replay func(int, []byte)) error {
	var reached uint64
	err := d.eachGroup(f, func(g storedGroup) {
		reached = g.end
		_, _ = decodeGroup(g.body, func(record []byte, end uint64) { // eachGroup has decoded it once
			if end > start && len(record) > 0 {
				replay(f.version, slices.Clone(record))
			}
		})
	})
	if err == nil && reached != f.end {
		return vfs.Damaged(d.path(f), "changed between two reads")
	}
	return err
}

// resume sets the witness and the files up so that the next group follows the last intact one.
func (l *Log) resume(files []*file, found survey) (err error) {
	buffers := l.cfg.Witness.Buffers()
	l.filling, l.other = newGroup(buffers[0]), newGroup(buffers[1])
	l.filling.begin(l.end)

	s := &l.files
	*s = fileSet{
		active: &file{}, offset: found.offset, activeFrom: l.cfg.Host.Now(), released: l.released,
		maxSize: l.cfg.FileSize, wantedSize: min(firstFileSize, l.cfg.FileSize),
	}
	if len(files) == 0 {
		first, err := l.folder.create(s.wantedSize)
		if err != nil {
			return err
		}
		s.active = first
	} else if err := l.adopt(files, found); err != nil {
		return err
	}
	anchor := s.active.salt
	if len(found.anchors) > 0 {
		anchor = found.anchors[len(found.anchors)-1]
	}
	l.cfg.Witness.SetAnchor(anchor)
	if s.active.version != l.cfg.Version {
		return l.changeVersion()
	}
	return nil
}

// adopt opens the files that will be written.
func (l *Log) adopt(files []*file, found survey) (err error) {
	s := &l.files
	s.full, s.active, s.spare = slices.Clone(files[:found.active]), files[found.active], files[found.active+1:]
	for _, f := range s.spare {
		if err := l.folder.upgrade(f); err != nil {
			return err
		}
	}
	for _, f := range files[found.active:] {
		if f.handle, err = l.cfg.FS.OpenDirect(l.folder.path(f)); err != nil {
			return err
		}
	}
	return nil
}

// changeVersion writes an empty group to a file of the present version. So the records that a killed process leaves in
// the witness always have the version of the last group's file.
func (l *Log) changeVersion() error {
	s := &l.files
	if len(s.spare) == 0 {
		spare, err := l.folder.create(s.wantedSize)
		if err != nil {
			return err
		}
		s.spare = append(s.spare, spare)
	}
	s.moveOn(l.cfg.Host.Now())
	g := l.other
	g.begin(l.end)
	target := s.reserve(g.paddedSize(), l.cfg.Host.Now())
	if err := vfs.WriteSynced(target.handle, g.seal(target.salt, l.released), target.offset); err != nil {
		return err
	}
	l.noteSynced(g)
	return nil
}
