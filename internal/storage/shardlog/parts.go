package shardlog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"path/filepath"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/storage/frame"
	"example.com/velocity/internal/storage/vfs"
)

// A joinedFile reads as one segment: the batches of each part, and then the file that has the indexes. It can't be written,
// and one goroutine at a time may use it.
type joinedFile struct {
	vfs.File // of the indexes
	files    vfs.FS
	dir      string
	segment  *file

	ends []int64  // where each part ends; nil until a part is needed
	part vfs.File // the one that was read last, or nil
	at   int      // which one that is
}

// openFile opens a file, under its own name or its temporary one.
func openFile(files vfs.FS, dir string, f *file, name string) (vfs.File, error) {
	handle, err := files.Open(filepath.Join(dir, name))
	if err != nil || f.parts == 0 {
		return handle, err
	}
	return &joinedFile{File: handle, files: files, dir: dir, segment: f}, nil
}

// withFile is vfs.With for one of the log's files.
func (l *Log) withFile(files vfs.FS, f *file, name string, use func(vfs.File) error) error {
	handle, err := openFile(files, l.dir, f, name)
	if err != nil {
		return err
	}
	err = use(handle)
	return cmp.Or(err, handle.Close())
}

// partName returns that of a joined segment's part, from 0.
func (f *file) partName(i int) string { return (&file{number: f.number + uint64(i)}).name() }

// names returns those of all that a file has on disk.
func (f *file) names() []string {
	names := []string{f.name()}
	for i := range f.parts {
		names = append(names, f.partName(i))
	}
	return names
}

// encodeParts returns the table that a joined segment's own file begins with.
func encodeParts(parts []file, salt uint64) []byte {
	buf := append(make([]byte, frame.HeaderSize), kindParts)
	for i := range parts {
		buf = binary.LittleEndian.AppendUint64(buf, uint64(parts[i].indexOffset))
	}
	frame.Finish(buf, salt)
	return buf
}

func (j *joinedFile) readParts() error {
	table := make([]byte, frame.HeaderSize+1+8*j.segment.parts)
	if _, err := j.File.ReadAt(table, 0); err != nil {
		return err
	}
	body, _ := frame.Body(table, j.segment.salt) // no body is a malformed one
	r, ends, end := codec.NewReader(body), make([]int64, j.segment.parts), int64(0)
	kind := r.Byte()
	for i := range ends {
		end += int64(r.Uint64())
		ends[i] = end
	}
	if kind != kindParts || r.Err() != nil || end != j.segment.partsSize {
		return vfs.Damaged(filepath.Join(j.dir, j.segment.name()), "bad table of parts")
	}
	j.ends = ends
	return nil
}

// locate returns the file that has an offset, where in it that is, and how much of a size it has from there.
func (j *joinedFile) locate(offset, size int64) (_ vfs.File, within, has int64, err error) {
	if offset >= j.segment.partsSize {
		return j.File, offset - j.segment.partsSize, size, nil
	}
	if j.ends == nil {
		if err := j.readParts(); err != nil {
			return nil, 0, 0, err
		}
	}
	i, start := 0, int64(0)
	for ; j.ends[i] <= offset; i++ {
		start = j.ends[i]
	}
	if j.part == nil || j.at != i {
		j.closePart()
		part, err := j.files.Open(filepath.Join(j.dir, j.segment.partName(i)))
		if err != nil {
			return nil, 0, 0, err
		}
		part.ExpectRandomReads()
		j.part, j.at = part, i
	}
	return j.part, offset - start, min(size, j.ends[i]-offset), nil
}

// each visits a range, one file at a time. done is how much of it came before.
func (j *joinedFile) each(offset, size int64, visit func(f vfs.File, within, done, size int64) error) error {
	for done := int64(0); done < size; {
		f, within, has, err := j.locate(offset+done, size-done)
		if err == nil {
			err = visit(f, within, done, has)
		}
		if err != nil {
			return err
		}
		done += has
	}
	return nil
}

func (j *joinedFile) ReadAt(p []byte, offset int64) (n int, _ error) {
	err := j.each(offset, int64(len(p)), func(f vfs.File, within, done, size int64) error {
		read, err := f.ReadAt(p[done:][:size], within)
		if n += read; int64(read) == size && errors.Is(err, io.EOF) {
			return nil
		}
		return err
	})
	return n, err
}

// ReadCachedAt may wait for the table of parts, or for a part to open.
func (j *joinedFile) ReadCachedAt(p []byte, offset int64) error {
	return j.each(offset, int64(len(p)), func(f vfs.File, within, done, size int64) error {
		return f.ReadCachedAt(p[done:][:size], within)
	})
}

func (j *joinedFile) Forget(offset, size int64) {
	_ = j.each(offset, size, func(f vfs.File, within, _, size int64) error { // what can't be opened isn't cached for this log
		f.Forget(within, size)
		return nil
	})
}

// readAhead is vfs.ReadAhead for what openFile returns.
func readAhead(handle vfs.File, offset, size int64) {
	j, joined := handle.(*joinedFile)
	if !joined {
		vfs.ReadAhead(handle, offset, size)
		return
	}
	_ = j.each(offset, size, func(f vfs.File, within, _, size int64) error { // the read will meet any error again
		vfs.ReadAhead(f, within, size)
		return nil
	})
}

func (j *joinedFile) Descriptor() int { return -1 }

func (j *joinedFile) Size() (int64, error) {
	size, err := j.File.Size()
	return j.segment.partsSize + size, err
}

func (j *joinedFile) Close() error {
	j.closePart()
	return j.File.Close()
}

func (j *joinedFile) closePart() {
	if j.part != nil {
		_ = j.part.Close() // it was only read
		j.part = nil
	}
}
