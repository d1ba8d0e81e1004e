package driver

import (
	"encoding/binary"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/tools/load/traffic"
)

// The generator and a child process exchange messages on two pipes. Each has its length first.
// The generator's have a request's number, when it was due, and the request. The child's begin with one of these.
const (
	readyMessage   byte = iota // its clients are connected; then the version of their definitions
	replyMessage               // then the request's number, the nanoseconds that it took, and the reply
	mistakeMessage             // then the request's number, and why it was turned down
	skipMessage                // then the number of a request that came too late to be sent
	workMessage                // then the nanoseconds that the child has worked for so far
)

const lengthBytes = 4

// beginMessage leaves room for the length, which endMessage fills in.
func beginMessage(dst []byte) (_ []byte, start int) {
	return binary.LittleEndian.AppendUint32(dst, 0), len(dst)
}

func endMessage(dst []byte, start int) []byte {
	binary.LittleEndian.PutUint32(dst[start:], uint32(len(dst)-start-lengthBytes))
	return dst
}

// appendDue uses the wall clock, which the processes share.
func appendDue(dst []byte, due time.Time) []byte {
	if due.IsZero() {
		return binary.AppendVarint(dst, 0)
	}
	return binary.AppendVarint(dst, due.UnixNano())
}

func readDue(in *codec.Reader) (due time.Time) {
	if nanos := in.Varint(); nanos != 0 {
		due = time.Unix(0, nanos)
	}
	return due
}

// A pipeReader cuts what comes through a pipe into messages.
type pipeReader struct{ input []byte }

// readOnce passes on the messages that one read completes.
func (m *pipeReader) readOnce(read func([]byte) (int, error), handle func(message []byte)) (int, error) {
	const step = 16 << 10
	if cap(m.input)-len(m.input) < step/2 {
		m.input = append(make([]byte, 0, 2*len(m.input)+step), m.input...)
	}
	n, err := read(m.input[len(m.input):cap(m.input)])
	rest := m.input[:len(m.input)+n]
	for len(rest) >= lengthBytes {
		end := lengthBytes + int(binary.LittleEndian.Uint32(rest))
		if len(rest) < end {
			break
		}
		handle(rest[lengthBytes:end])
		rest = rest[end:]
	}
	m.input = append(m.input[:0], rest...)
	return n, err
}

// A replyCodec has the memory to encode or decode one reply at a time.
type replyCodec struct {
	packed answer.Values
	values []answer.Value
}

func (c *replyCodec) append(dst []byte, r *traffic.Reply) []byte {
	c.packed.Reset(len(r.Values))
	for i := range r.Values {
		if v := &r.Values[i]; v.Status == answer.OK {
			c.packed.SetOK(i, v.Value)
		} else if v.Status != "" {
			c.packed.Set(i, *v)
		}
	}
	return c.packed.Append(binary.AppendVarint(codec.AppendBool(r.Outcome.Append(dst), r.Duplicate), r.AsOf))
}

// read returns a reply whose values last until the next call.
func (c *replyCodec) read(in *codec.Reader, features int) traffic.Reply {
	r := traffic.Reply{Outcome: answer.ReadOutcome(in), Duplicate: in.Bool(), AsOf: in.Varint()}
	c.packed.Read(in, features)
	c.values = c.values[:0]
	for i := range features {
		c.values = append(c.values, c.packed.At(i))
	}
	r.Values, r.Err = c.values, in.Err()
	return r
}
