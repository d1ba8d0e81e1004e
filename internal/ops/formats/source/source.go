// Package source reads files of events as batches of rows. It knows the file formats and finds the columns;
// what the values mean is left to the importer, which works on many batches at once.
//
// The same file with the same options always gives the same batches, which is what resuming relies on. A pipe's depend on its pace.
package source

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"

	"example.com/velocity/internal/ops/formats/spelling"
)

// Stdin is the path that stands for standard input.
const Stdin = "-"

const (
	// MaxRow is the most bytes that a row may have.
	MaxRow = 1 << 20

	// A batch is spread over all shards, and each share costs a sync, so small batches load slowly.
	batchRows  = 16384
	batchBytes = 4 << 20
	peekSize   = 64 << 10
)

// Options say how to read files.
type Options struct {
	Fields      []string          // the declared fields, by number
	Types       []string          // the declared event types
	Scale       map[Role]int      // decimal places that an integer field is to keep
	Rename      map[string]string // from a file's column to id, type, time or a field
	Ignore      []string          // columns, or fields of JSON lines, to leave out
	Keep        []string          // columns or members that ReadKept returns, even if they are ignored
	Encoding    string            // of text without a byte order mark; empty means UTF-8
	Type        string            // of rows that have none
	Backslashes bool              // they escape quotes in CSV
	Multiline   bool              // a quoted CSV cell may have lines that look like rows
	Joined      bool              // each part of a joined CSV file ends its last line, so no title has run on into a cell

	// The importer applies these. They are here to be refused for a file that doesn't take them.
	Cells    spelling.Cells
	AsNumber []Role

	Folders []Folder // of the file being read; Open sets them

	partitions []Folder // of all the command's files
	plainPipe  bool     // no checksum shows that the text has come whole
}

// A Row is a JSON line or a row of a table.
type Row struct {
	Number int64 // its line, or in Parquet its position; from 1
	JSON   []byte
	Cells  []string
	Err    error // why the row could not be read; its Cells may then have shifted
	Header int64 // the line of the header that it is read by, in CSV
}

// A Batch is consecutive rows of one file.
type Batch struct {
	Table   *Table   // nil for JSON Lines
	Folders []Folder // the file's; a row's own column or key comes first
	Early   bool     // it ended because a pipe's next row was slow to come
	Size    int      // at least the number of rows
	// NoLastLineEnd says that the batch ends a CSV file whose last line has no line end.
	NoLastLineEnd bool
	// Encoding is what the text was decoded from, unless that is UTF-8. The decoder has put U+FFFD for whatever it couldn't read.
	Encoding string
	// Rows returns the rows that aren't empty. It does the part of reading that batches can do side by side. Call it once.
	Rows func() []Row
	// FirstRows returns those of the first batch under the same header, to be read only. It is nil but in CSV.
	FirstRows func() []Row
}

// A rowReader returns the next batch, or io.EOF.
type rowReader interface {
	next() (Batch, error)
}

// A File is an open file of events.
type File struct {
	rows     rowReader
	folders  []Folder
	inPath   []Folder // also those that give no value
	encoding string
	feed     *feed // nil unless the file IsLive
	packed   bool
	read     atomic.Int64
	closers  []io.Closer
	first    Batch // under the last CSV header
}

// Next returns the next batch, which the caller owns, or io.EOF. After any other error the rest can't be trusted.
func (f *File) Next() (Batch, error) {
	batch, err := f.rows.next()
	if _, isCSV := f.rows.(*csvReader); isCSV && err == nil && batch.Table != f.first.Table {
		batch.Rows = sync.OnceValue(batch.Rows)
		f.first = batch
	}
	batch.Folders, batch.Encoding, batch.FirstRows = f.folders, f.encoding, f.first.Rows
	return batch, err
}

// FixedColumns returns the columns that every batch has, or nil if they can change along the file.
func (f *File) FixedColumns() []Column {
	if _, isParquet := f.rows.(*parquetReader); !isParquet {
		return nil
	}
	return f.Columns()
}

// Columns returns those of the header that was read last, and those of the folders. Of JSON lines, it returns the renamed members.
func (f *File) Columns() (columns []Column) {
	switch r := f.rows.(type) {
	case *parquetReader:
		columns = slices.Clone(r.table.Columns)
	case *lineReader:
		columns = renamedMembers(r.last, r.options)
	case *csvReader:
		columns = slices.Clone(r.layout.Columns)
	}
	for _, folder := range f.inPath {
		columns = append(columns, folder.Column)
	}
	return columns
}

// Blank reports whether the file is text with neither a header nor a row.
func (f *File) Blank() bool {
	r, ok := f.rows.(*lineReader)
	return ok && r.blank
}

// IsLive reports whether this is a pipe whose rows are passed on as they come. Packed text and exports fill their batches.
func (f *File) IsLive() bool { return f.feed != nil }

// IsPacked reports whether this is gzip or zstd, whose rows may be garbled until its end shows otherwise.
func (f *File) IsPacked() bool { return f.packed }

// IsTitled reports whether this is CSV with a title, in which a second header would put the row above it in doubt.
func (f *File) IsTitled() bool {
	r, isCSV := f.rows.(*csvReader)
	return isCSV && r.titled
}

// BytesRead says roughly how far into the file reading has got.
func (f *File) BytesRead() int64 { return f.read.Load() }

// Close releases the file.
func (f *File) Close() {
	for _, c := range slices.Backward(f.closers) {
		_ = c.Close() // it was only read
	}
}

func (f *File) detect(raw io.Reader, o Options) (rowReader, error) {
	in := bufio.NewReader(countingReader{&failingForGood{in: raw}, &f.read})
	magic, _ := in.Peek(4) // an error comes again with the next read
	switch {
	case string(magic) == "PAR1":
		return openParquet(raw, &f.read, o)
	case string(magic) == "PK\x03\x04":
		return nil, errors.New("this is a zip archive or a spreadsheet's own format; unpack it, or save it as CSV")
	case bytes.HasPrefix(magic, []byte("\x1f\x8b")):
		f.feed, f.packed = nil, true
		unpacked, err := gzip.NewReader(in)
		if err != nil {
			return nil, err
		}
		return f.openText(unpacked, o)
	case startsZstd(magic):
		f.feed, f.packed = nil, true
		unpacked, err := zstd.NewReader(in)
		if err != nil {
			return nil, err
		}
		f.closers = append(f.closers, unpacked.IOReadCloser())
		rows, err := f.openText(unpacked, o)
		if errors.Is(err, zstd.ErrWindowSizeExceeded) {
			err = errors.New("this was packed with a window of over 512 MiB; unpack it with zstd -d --long=31")
		}
		return rows, err
	}
	return f.openText(in, o)
}

// startsZstd knows a frame of data, and the 16 kinds that a reader skips. pzstd puts one of those first.
func startsZstd(magic []byte) bool {
	return string(magic) == "\x28\xb5\x2f\xfd" || len(magic) == 4 && magic[0]>>4 == 5 && string(magic[1:]) == "\x2a\x4d\x18"
}

func (f *File) openText(raw io.Reader, o Options) (_ rowReader, err error) {
	if raw, f.encoding, err = decode(raw, o.Encoding); err != nil {
		return nil, err
	}
	return f.openDecoded(raw, o)
}

func (f *File) openDecoded(decoded io.Reader, o Options) (rowReader, error) {
	in := bufio.NewReaderSize(decoded, peekSize)
	head, err := f.feed.peekHead(in, o)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	switch text := bytes.TrimSpace(head); {
	case bytes.ContainsRune(text, 0):
		return nil, errors.New("this has NUL bytes, so it is neither Parquet nor UTF-8 text; if it is an archive, packed Parquet, " +
			"or packed with anything but gzip or zstd, unpack it; for UTF-16 without a byte order mark, pass --encoding utf-16le")
	case isJSONWithReturns(head):
		return f.openDecoded(returnsToNewlines{in}, o)
	case bytes.HasPrefix(text, []byte("[")):
		return nil, errors.New("this is a JSON array; write one object on each line, as with jq -c '.[]'")
	case len(text) == 0 || text[0] == '{':
		if bytes.Contains(text, []byte(`"export_note"`)) {
			f.feed = nil
		}
		return &lineReader{in: in, options: o, last: bytes.Clone(head), feed: f.feed, blank: len(text) == 0 && len(head) < peekSize}, nil
	}
	o.plainPipe = f.IsLive()
	return openCSV(in, head, f.feed, o)
}

// A countingReader adds up the bytes that are read from it.
type countingReader struct {
	io.Reader
	read *atomic.Int64
}

func (c countingReader) Read(p []byte) (int, error) {
	n, err := c.Reader.Read(p)
	c.read.Add(int64(n))
	return n, err
}

// A countingFile does the same for reads at an offset. It keeps the first that fails, which the Parquet library would take for damage.
type countingFile struct {
	file    *os.File
	read    *atomic.Int64
	failure atomic.Pointer[ReadError]
}

func (c *countingFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := c.file.ReadAt(p, offset)
	if c.read.Add(int64(n)); err != nil && !errors.Is(err, io.EOF) {
		c.failure.CompareAndSwap(nil, &ReadError{err})
	}
	return n, err
}
