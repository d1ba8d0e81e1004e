// Package transfer carries history between the import and export commands and the nodes, over the admin API.
//
// An export reads one stream for each shard. A stream is a sequence of frames:
//
//	kind (1) | payload length (4) | CRC-32C of kind and payload (4) | payload
//
// It is complete only if its last frame is an end frame, so a cut connection can't pass for a short shard.
// The version of this format, and of a chunk's, is the one in Prefix.
package transfer

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/ops/rpc"
	"example.com/velocity/internal/storage/vfs"
)

const (
	recordsFrame byte = iota + 1 // records, each behind its length; with none, a sign of life
	endFrame                     // empty
	failureFrame                 // a message
)

const (
	frameHeaderSize = 9
	frameTarget     = 128 << 10
	maxFrame        = 8 << 20
	// A producer goes on while a frame is sent, until it has mostUnsent.
	mostUnsent = 8 * frameTarget

	// slowReaderLimit is how long a node waits for a reader to take one frame. A stream pins files until it ends, or its replica closes.
	slowReaderLimit = 10 * time.Minute
)

func checksum(kind byte, payload []byte) uint32 {
	return vfs.Checksum(vfs.Checksum(0, []byte{kind}), payload)
}

// A streamWriter batches records into frames. Only writeStream's own goroutine waits for the reader.
type streamWriter struct {
	out  io.Writer
	full chan struct{}

	mu      sync.Mutex
	records []byte // behind room for their frame's header
	sending []byte // likewise
}

// writeStream sends the records that produce emits, and signs of life while it emits none. Once ctx ends, emit no longer waits.
func writeStream(ctx context.Context, out io.Writer, produce func(emit func(record []byte) error) error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	s := &streamWriter{out: out, full: make(chan struct{}, 1), records: make([]byte, frameHeaderSize), sending: make([]byte, frameHeaderSize)}
	result := make(chan error, 1)
	go func() { result <- produce(func(record []byte) error { return s.add(ctx, record) }) }()
	heartbeat := time.NewTicker(rpc.HeartbeatEvery)
	defer heartbeat.Stop()
	for {
		select {
		case <-heartbeat.C:
		case <-s.full:
		case err := <-result:
			// Write errors need no handling here: the reader misses the end frame.
			if err != nil {
				_ = writeFrame(s.out, failureFrame, []byte(err.Error()))
			} else if s.flush() == nil {
				_ = writeFrame(s.out, endFrame, nil)
			}
			return
		}
		if err := s.flush(); err != nil {
			cancel(err)
			s.out = io.Discard // so that no end frame follows
		}
	}
}

func (s *streamWriter) add(ctx context.Context, record []byte) error {
	s.mu.Lock()
	before := len(s.records)
	s.records = codec.AppendBytes(s.records, record)
	size := len(s.records)
	s.mu.Unlock()
	if size < mostUnsent && (size < frameTarget || before >= frameTarget) {
		return nil
	}
	select {
	case s.full <- struct{}{}:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (s *streamWriter) flush() error {
	s.mu.Lock()
	s.sending, s.records = s.records, s.sending[:frameHeaderSize]
	s.mu.Unlock()
	appendHeader(s.sending[:0], recordsFrame, s.sending[frameHeaderSize:])
	_, err := s.out.Write(s.sending)
	return err
}

func appendHeader(dst []byte, kind byte, payload []byte) []byte {
	dst = binary.LittleEndian.AppendUint32(append(dst, kind), uint32(len(payload)))
	return binary.LittleEndian.AppendUint32(dst, checksum(kind, payload))
}

func writeFrame(out io.Writer, kind byte, payload []byte) error {
	frame := appendHeader(make([]byte, 0, frameHeaderSize+len(payload)), kind, payload)
	_, err := out.Write(append(frame, payload...))
	return err
}

// readStream visits every record, and returns nil only after the end frame. A record is valid only during visit.
func readStream(in io.Reader, visit func(record []byte) error) error {
	var payload []byte
	for {
		kind, err := readFrame(in, &payload)
		switch {
		case err != nil:
			return fmt.Errorf("the stream broke off: %w", err)
		case kind == endFrame:
			return nil
		case kind == failureFrame:
			return errors.New(string(payload))
		}
		if err := eachRecord(payload, visit); err != nil {
			return err
		}
	}
}

func readFrame(in io.Reader, payload *[]byte) (kind byte, err error) {
	var header [frameHeaderSize]byte
	if _, err := io.ReadFull(in, header[:]); err != nil {
		return 0, err
	}
	r := codec.NewReader(header[:])
	kind, size, sum := r.Byte(), r.Uint32(), r.Uint32()
	if kind < recordsFrame || kind > failureFrame || size > maxFrame {
		return 0, codec.ErrMalformed
	}
	*payload = slices.Grow((*payload)[:0], int(size))[:size]
	if _, err := io.ReadFull(in, *payload); err != nil {
		return 0, err
	}
	if checksum(kind, *payload) != sum {
		return 0, codec.ErrMalformed
	}
	return kind, nil
}

func eachRecord(records []byte, visit func(record []byte) error) error {
	for r := codec.NewReader(records); r.Len() > 0; {
		record := r.Bytes()
		if err := r.Err(); err != nil {
			return err
		}
		if err := visit(record); err != nil {
			return err
		}
	}
	return nil
}

// countRecords leaves out those that are too short for an event, so that it may size a list of events.
func countRecords(records []byte) (count int) {
	for r := codec.NewReader(records); r.Len() > 0; {
		if len(r.Bytes()) > 2*event.HashSize {
			count++
		}
	}
	return count
}

// A promptWriter sends each write of a response at once.
type promptWriter struct{ response http.ResponseWriter }

func (w promptWriter) Write(p []byte) (int, error) {
	control := http.NewResponseController(w.response)
	_ = control.SetWriteDeadline(time.Now().Add(slowReaderLimit)) // not every transport has deadlines
	defer control.SetWriteDeadline(time.Time{})                   //nolint:errcheck // under HTTP/2 it would end the stream between writes too
	n, err := w.response.Write(p)
	if err != nil {
		return n, err
	}
	return n, control.Flush()
}
