package source

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
)

const byteOrderMark = "\uFEFF"

// A lineReader splits JSON Lines.
type lineReader struct {
	in      *bufio.Reader
	feed    *feed
	line    int64
	blank   bool
	options Options
	last    []byte // the latest batch, or the start of the text
}

func (r *lineReader) next() (Batch, error) {
	r.feed.beginBatch()
	if r.feed.cuts(0, r.in) {
		return Batch{Early: true, Rows: func() []Row { return nil }}, nil
	} else if _, err := r.in.Peek(1); err != nil {
		return Batch{}, err
	}
	rows := make([]Row, 0, batchRows)
	text := make([]byte, 0, batchBytes+peekSize)
	early := false
	for ; !early && len(rows) < batchRows && len(text) < batchBytes; early = r.feed.cuts(len(rows), r.in) {
		start := len(text)
		var err error
		if text, err = r.appendLine(text); errors.Is(err, io.EOF) && len(rows) > 0 {
			break
		} else if err != nil {
			return Batch{}, err
		}
		// Files that were joined end to end have a byte order mark where each began.
		if line := bytes.TrimSpace(bytes.TrimPrefix(text[start:], []byte(byteOrderMark))); len(line) > 0 {
			rows = append(rows, Row{Number: r.line, JSON: line})
		}
	}
	r.last = text
	return Batch{Size: len(rows), Early: early, Rows: func() []Row { return rows }}, nil
}

// maxNotedRow is the limit for a row with an export's note, which lists all the tombstones: there is room for 40 million.
const maxNotedRow = 1 << 30

func mayGoOn(line []byte) bool {
	return len(line) <= MaxRow || len(line) <= maxNotedRow && bytes.Contains(line[:MaxRow], []byte(`"export_note":`))
}

func (r *lineReader) appendLine(dst []byte) ([]byte, error) {
	r.line++
	for start := len(dst); mayGoOn(dst[start:]); {
		part, err := r.in.ReadSlice('\n')
		dst = append(dst, part...)
		if errors.Is(err, io.EOF) && len(dst) > start {
			return dst, nil
		} else if !errors.Is(err, bufio.ErrBufferFull) {
			return dst, err
		}
	}
	return dst, fmt.Errorf("line %d is longer than %d bytes; write one event on each line", r.line, MaxRow)
}
