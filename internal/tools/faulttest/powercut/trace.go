// Package powercut lets a test cut the power of real nodes, without root.
//
// A node that is built with the tag powercut writes each change and sync of its folder to a trace. Cut plays that on the simulator's disk,
// which loses and tears what wasn't synced, and puts what is left in the folder's place.
package powercut

import (
	"bytes"
	"encoding/gob"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/vfs"
)

// These files lie beside a node's folder.
const traceSuffix, stallSuffix = ".trace", ".stalled"

type action int

const (
	create action = iota
	open
	write
	truncate
	syncFile
	remove
	rename
	makeFolder
	syncFolder
)

// A call is one entry of a trace.
type call struct {
	Action   action
	Path, To string
	File     int   // numbers the open files
	Offset   int64 // or the size to truncate to
	Data     []byte
	Zeros    int // that follow Data
}

func writeOf(file int, p []byte, offset int64) call {
	data := bytes.TrimRight(p, "\x00")
	return call{Action: write, File: file, Offset: offset, Data: data, Zeros: len(p) - len(data)}
}

type tracer struct {
	vfs.FS
	dir string

	mu    sync.Mutex
	trace *gob.Encoder
	files int
}

// Trace returns a file system that traces its use. What dir holds already counts as synced.
func Trace(inner vfs.FS, dir string) (vfs.FS, error) {
	if err := inner.MkdirAll(dir); err != nil {
		return nil, err
	}
	trace, err := os.Create(dir + traceSuffix)
	if err != nil {
		return nil, err
	}
	t := &tracer{FS: inner, dir: dir, trace: gob.NewEncoder(trace)}
	return t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		} else if entry.IsDir() {
			return t.note(call{Action: makeFolder, Path: path})
		}
		data, err := os.ReadFile(path)
		return errors.Join(err, t.note(call{Action: create, Path: path}), t.note(writeOf(0, data, 0)),
			t.note(call{Action: syncFile}), t.note(call{Action: syncFolder, Path: filepath.Dir(path)}))
	})
}

func (t *tracer) note(c call) error { return t.inTurn(&c, func() error { return nil }) }

// inTurn makes a call and notes it, so that the trace has all calls about names in their true order.
func (t *tracer) inTurn(c *call, do func() error) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if err := do(); err != nil {
		return err
	}
	return t.trace.Encode(c)
}

func (t *tracer) stalled() bool {
	_, err := os.Stat(t.dir + stallSuffix)
	return err == nil
}

// synced notes a sync that has ended with err. On a stalled disk it never returns.
func (t *tracer) synced(c call, err error) error {
	if err != nil {
		return err
	}
	if t.stalled() {
		select {}
	}
	return t.note(c)
}

func (t *tracer) file(a action, path string, get func(string) (vfs.File, error)) (vfs.File, error) {
	f, c := &file{tracer: t}, call{Action: a, Path: path}
	err := t.inTurn(&c, func() (err error) {
		t.files++
		f.number, c.File = t.files, t.files
		f.File, err = get(path)
		return err
	})
	if err != nil {
		return nil, err
	}
	return f, nil
}

func (t *tracer) Create(path string) (vfs.File, error) { return t.file(create, path, t.FS.Create) }
func (t *tracer) Open(path string) (vfs.File, error)   { return t.file(open, path, t.FS.Open) }

func (t *tracer) OpenDirect(path string) (vfs.File, error) {
	return t.file(open, path, t.FS.OpenDirect)
}

func (t *tracer) Remove(path string) error {
	return t.inTurn(&call{Action: remove, Path: path}, func() error { return t.FS.Remove(path) })
}

func (t *tracer) RemoveAll(path string) error {
	return t.inTurn(&call{Action: remove, Path: path}, func() error { return t.FS.RemoveAll(path) })
}

func (t *tracer) Rename(from, to string) error {
	return t.inTurn(&call{Action: rename, Path: from, To: to}, func() error { return t.FS.Rename(from, to) })
}

func (t *tracer) MkdirAll(dir string) error {
	return t.inTurn(&call{Action: makeFolder, Path: dir}, func() error { return t.FS.MkdirAll(dir) })
}

func (t *tracer) SyncDir(dir string) error {
	return t.synced(call{Action: syncFolder, Path: dir}, t.FS.SyncDir(dir))
}

func (t *tracer) NewWriter(loop host.Loop, done func(error)) vfs.Writer {
	w := new(writer)
	w.Writer = t.FS.NewWriter(loop, func(err error) {
		if err = errors.Join(err, w.unnoted); err != nil {
			done(err)
		} else if !t.stalled() {
			done(t.note(call{Action: syncFile, File: w.number}))
		}
	})
	return w
}

type writer struct {
	vfs.Writer
	number  int   // of the file that is being written
	unnoted error // why that write isn't in the trace
}

func (w *writer) Write(to vfs.File, p []byte, offset int64) {
	f := to.(*file)
	w.number, w.unnoted = f.number, f.tracer.note(writeOf(f.number, p, offset))
	w.Writer.Write(f.File, p, offset)
}

type file struct {
	vfs.File
	tracer *tracer
	number int
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	n, err := f.File.WriteAt(p, offset)
	return n, errors.Join(err, f.tracer.note(writeOf(f.number, p[:n], offset)))
}

func (f *file) Truncate(size int64) error {
	return f.tracer.inTurn(&call{Action: truncate, File: f.number, Offset: size}, func() error { return f.File.Truncate(size) })
}

func (f *file) Sync() error {
	return f.tracer.synced(call{Action: syncFile, File: f.number}, f.File.Sync())
}
