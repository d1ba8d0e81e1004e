package source

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"io"
	"slices"
	"time"
)

// batchWait is how long a pipe's rows wait for others to fill their batch.
const batchWait = 100 * time.Millisecond

// In CSV, a part of a row can pass for a whole one, and only a line end shows the difference. Many tools save a file without the last.
var (
	// ErrCutPipe is for a pipe that isn't packed, since it also ends when its writer fails.
	ErrCutPipe = errors.New("the pipe's last line has no line end, so its writer may have stopped halfway; end the line, or give a file")
	// ErrNoLastLineEnd is for a file or a packed pipe, which is read all the same.
	ErrNoLastLineEnd = errors.New("the last line has no line end, so the file may have been cut in its last cell")
)

func endsInMidLine(text []byte) bool {
	return len(bytes.TrimSpace(text[bytes.LastIndexAny(text, "\r\n")+1:])) > 0
}

// A feed reads a pipe in the background and passes on whole lines, so that a reader can end a batch before it would block.
type feed struct {
	pieces chan []byte
	err    error // once pieces is closed
	rest   []byte
	due    time.Time // of the batch; zero if nothing has come since the last one that was cut short
}

func newFeed(pipe io.Reader, encoding string) *feed {
	f := &feed{pieces: make(chan []byte, 1)}
	lines := bufio.NewScanner(pipe)
	lines.Buffer(make([]byte, 2*peekSize), 2*peekSize)
	lines.Split((&lineCutter{encoding: encoding}).wholeLines)
	go func() {
		defer close(f.pieces)
		for lines.Scan() {
			f.pieces <- bytes.Clone(lines.Bytes())
		}
		f.err = cmp.Or(lines.Err(), io.EOF)
	}()
	return f
}

// A lineCutter finds the ends of lines in text that is yet to be decoded.
type lineCutter struct {
	encoding    string // by the options
	lf, cr      string // as the text has them
	sawLineFeed bool
}

// wholeLines holds back empty lines and the start of a line, unless they are long.
func (c *lineCutter) wholeLines(data []byte, atEOF bool) (size int, piece []byte, _ error) {
	switch {
	case atEOF && len(data) > 0:
		return len(data), data, nil
	case c.lf == "" && len(data) < len(byteOrderMark):
		return 0, nil, nil
	case c.lf == "":
		c.lf, c.cr = lineEndsIn(encodingOf(data, c.encoding))
	}
	size = afterLast(data, c.lf)
	if c.sawLineFeed = c.sawLineFeed || size > 0; !c.sawLineFeed {
		size = afterLast(data, c.cr)
	}
	if len(bytes.TrimLeft(data[:size], "\r\n\x00")) == 0 {
		size = 0
	}
	if size == 0 && len(data) >= peekSize {
		size = len(data) - len(data)%len(c.lf)
	}
	if size == 0 {
		return 0, nil, nil
	}
	return size, data[:size], nil
}

func lineEndsIn(encoding string) (lf, cr string) {
	switch encoding {
	case littleEndian:
		return "\n\x00", "\r\x00"
	case bigEndian:
		return "\x00\n", "\x00\r"
	}
	return "\n", "\r"
}

// afterLast returns where the last of some character ends, or 0. Its bytes don't count if they belong to two others.
func afterLast(data []byte, character string) int {
	for {
		at := bytes.LastIndex(data, []byte(character))
		if at < 0 {
			return 0
		} else if at%len(character) == 0 {
			return at + len(character)
		}
		data = data[:at+1]
	}
}

func (f *feed) Read(p []byte) (int, error) {
	if len(f.rest) == 0 {
		f.rest = <-f.pieces
	}
	if len(f.rest) == 0 {
		return 0, f.err
	}
	if f.due.IsZero() {
		f.due = time.Now().Add(batchWait)
	}
	n := copy(p, f.rest)
	f.rest = f.rest[n:]
	return n, nil
}

// beginBatch, like cuts, does nothing for a nil feed.
func (f *feed) beginBatch() {
	if f != nil && !f.due.IsZero() {
		f.due = time.Now().Add(batchWait)
	}
}

// cuts is asked between rows. It waits for more if the buffers have none, and reports whether the batch should end instead.
func (f *feed) cuts(rows int, buffers ...*bufio.Reader) bool {
	if f == nil || len(f.rest) > 0 || slices.ContainsFunc(buffers, holdsText) {
		return false
	} else if f.due.IsZero() {
		return rows > 0
	}
	if wait := time.Until(f.due); wait > 0 {
		select {
		case f.rest = <-f.pieces:
			return false
		case <-time.After(wait):
		}
	}
	f.due = time.Time{}
	return true
}

func holdsText(in *bufio.Reader) bool {
	buffered, _ := in.Peek(in.Buffered())
	return isText(buffered)
}

func isText(data []byte) bool { return len(bytes.TrimLeft(data, "\r\n")) > 0 }

// peekHead returns the start of a text. Of a feed, it waits only for the first JSON line or the header.
func (f *feed) peekHead(in *bufio.Reader, o Options) (head []byte, err error) {
	for f != nil && len(head) < peekSize {
		if head, err = in.Peek(len(head) + 1); err != nil {
			return head, err
		}
		head, _ = in.Peek(in.Buffered())
		lines := head[:bytes.LastIndexByte(head, '\n')+1]
		if endsLinesInReturns(bytes.TrimSpace(head)) || isJSONWithReturns(head) {
			lines = withNewlines(head)
		}
		if bytes.HasPrefix(bytes.TrimSpace(lines), []byte("{")) || bytes.Count(bytes.TrimSpace(lines), []byte("\n")) > maxTitleLines ||
			o.isHeader(findHeader(lines, o).names) {
			return head, nil
		}
	}
	return in.Peek(peekSize)
}
