package shardlog

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"
	"strings"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/frame"
	"example.com/velocity/internal/storage/smallfile"
	"example.com/velocity/internal/storage/vfs"
)

// longestIndex is more than the last frame of any full file takes.
const longestIndex = 4 << 20

// OpenRemains opens for reading whatever is sound of a log that has been given up. A scan of any other entry fails with
// vfs.ErrDamaged, and the next may start after it. It changes no file, and needs no Close.
func OpenRemains(dir string, options Options) (*Log, error) {
	files := options.Scheduled(host.Stream)
	l := &Log{fs: files, plain: files, dir: dir, options: options, err: ErrClosed}
	l.Archive.init(l)
	names, err := files.List(dir)
	if err != nil {
		return nil, err
	}
	v, err := l.listRemains(names)
	if err != nil {
		return nil, err
	}
	for len(v.full) > 0 && !slices.Contains(names, v.full[0].name()) {
		v.full = v.full[1:]
	}
	if err := vfs.With(files, l.path(v.active.name()), v.replayRemains); err != nil && !smallfile.Gone(err) {
		return nil, err
	}
	l.view.Store(&v)
	return l, nil
}

// EndOfFile returns the index after the last entry of the first full file that reaches an index, or the largest index if none does.
func (l *Log) EndOfFile(index uint64) uint64 {
	v := l.view.Load()
	if i := v.locate(index); i < len(v.full) {
		return v.end(i)
	}
	return math.MaxUint64
}

// RemoveRemains removes the files that have no entry from an index on.
func (l *Log) RemoveRemains(before uint64) error {
	v := *l.view.Load()
	defer l.view.Store(&v)
	for ; len(v.full) > 0 && v.end(0) <= before; v.full = v.full[1:] {
		for _, name := range v.full[0].names() {
			if err := l.fs.Remove(l.path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	return nil
}

func (l *Log) listRemains(names []string) (view, error) {
	data, err := vfs.ReadChecked(l.fs, l.path(manifestName))
	if smallfile.Gone(err) {
		return l.listByIndexes(names)
	} else if err != nil {
		return view{}, err
	}
	v, _, err := decodeManifest(data)
	return v, err
}

// listByIndexes does without the manifest. Each frame has its file's salt, and a full file's index has its first entry.
// It reads a joined segment's parts as the full files that they were.
func (l *Log) listByIndexes(names []string) (view, error) {
	v := view{terms: []termRun{{}}}
	var lastMark uint64
	for _, name := range slices.Sorted(slices.Values(names)) {
		f := file{segment: strings.HasSuffix(name, segmentSuffix), sealed: !strings.HasSuffix(name, plainSuffix)}
		_, _ = fmt.Sscanf(name, "%16x-%d", &f.number, &f.revision) // most have no revision
		if f.name() != name {
			continue
		}
		var marks []mark
		if err := vfs.With(l.fs, l.path(name), func(handle vfs.File) (err error) {
			marks, err = f.findIndex(handle)
			return err
		}); err != nil {
			return v, err
		}
		switch {
		case len(marks) == 0 && !f.sealed && f.size > 0:
			v.active = f
		case len(marks) == 0:
		case marks[0].first <= lastMark && v.full[len(v.full)-1].segment: // it was packed into that
		default:
			f.first, lastMark = marks[0].first, marks[len(marks)-1].first
			v.full = append(slices.DeleteFunc(v.full, func(overwritten file) bool { return overwritten.first >= f.first }), f)
		}
	}
	if len(v.full) > 0 {
		last := v.full[len(v.full)-1]
		if v.active.number <= last.number {
			v.active = file{number: last.number + 1}
		}
		l.view.Store(&view{last: math.MaxInt64, full: []file{last}, active: file{number: v.active.number, first: math.MaxInt64}})
		if err := l.Scan(lastMark, math.MaxInt64-1, func(e Entry) error { lastMark = e.Index; return nil }); !smallfile.Gone(err) {
			return v, err
		}
	}
	v.last, v.active.first = lastMark, lastMark+1
	return v, nil
}

// findIndex fills in the file's size and salt, and returns the marks of the index that ends it, if one does.
func (f *file) findIndex(handle vfs.File) (_ []mark, err error) {
	if f.size, err = handle.Size(); err != nil || f.size < frame.HeaderSize {
		return nil, err
	}
	head, tail := make([]byte, frame.HeaderSize), make([]byte, min(f.size, longestIndex))
	tailAt := f.size - int64(len(tail))
	if _, err := handle.ReadAt(head, 0); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if _, err := handle.ReadAt(tail, tailAt); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	_, f.salt = frame.Header(head)
	for at := len(tail) - frame.HeaderSize; at >= 0; at-- {
		size, salt := frame.Header(tail[at:])
		if at+frame.HeaderSize+size != len(tail) {
			continue
		}
		body, _ := frame.Body(tail[at:], salt) // no body is a malformed one
		if marks, err := decodeIndex(nil, body, tailAt+int64(at)); err == nil {
			f.salt, f.indexOffset = salt, tailAt+int64(at)
			return marks, nil
		}
	}
	return nil, nil
}

// replayRemains applies every intact batch of the active file, also after a hole.
func (v *view) replayRemains(active vfs.File) error {
	stored, err := vfs.Stored(active)
	if err != nil {
		return err
	}
	var b batch
	var unpacked []byte
	return frame.EachPadded(stored, v.active.salt, func(start, end int, body []byte) error {
		if b.decode(body, int64(start), &unpacked) == nil {
			v.record(&b, int64(start), int64(end-start))
		}
		return nil
	})
}
