package driver

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/descriptor"
	"example.com/velocity/internal/tools/load/cores"
	"example.com/velocity/internal/tools/load/traffic"
)

// ChildrenPerLane is how many processes share a lane's Go clients. A client's part of a request takes over three times the lane's.
const ChildrenPerLane = 3

var errChildEnded = errors.New("a process with some of the Go clients has ended")

// children are the Driver of a lane whose Go clients run in processes of their own, with one thread each. In the generator's
// process, a thousand clients would wait for each other in Go's scheduler, which a thousand scorers don't.
// See journal/callers-process.md. Only the lane may send and poll.
type children struct {
	all  [ChildrenPerLane]*child
	last int // to be given a request
}

// A child is the generator's end of one such process.
type child struct {
	process           *exec.Cmd
	requests, replies descriptor.Socket
	features          int
	worked            atomic.Int64

	unsent   []byte
	incoming pipeReader
	codec    replyCodec
	inFlight []*Exchange // by number
	free     []uint64    // numbers
	ended    bool
}

func startChildren(o Options, definitions *feature.Set, places []cores.Set) (*children, error) {
	group := new(children)
	for i := range group.all {
		var err error
		group.all[i], err = startChild(o.Child((o.Callers+i)/ChildrenPerLane), definitions, places[i])
		if err != nil {
			group.Close()
			return nil, err
		}
	}
	return group, nil
}

// startChild returns once the child's clients are connected.
func startChild(process *exec.Cmd, definitions *feature.Set, place cores.Set) (*child, error) {
	requests, inErr := process.StdinPipe()
	replies, outErr := process.StdoutPipe()
	process.Env, process.Stderr = append(process.Environ(), "GOMAXPROCS=1"), os.Stderr
	var err error
	place.During(func() { err = process.Start() })
	if err := errors.Join(inErr, outErr, err); err != nil {
		return nil, err
	}
	c := &child{process: process, features: len(definitions.Features), requests: -1, replies: -1}
	err = c.awaitReady(replies, definitions.Version)
	if err == nil {
		c.requests, inErr = descriptor.Duplicate(requests.(syscall.Conn))
		c.replies, outErr = descriptor.Duplicate(replies.(syscall.Conn))
	}
	if err := errors.Join(err, inErr, outErr, requests.Close(), replies.Close()); err != nil {
		c.close()
		return nil, err
	}
	return c, nil
}

func (c *child) awaitReady(replies io.Reader, definitions uint32) error {
	var ready [lengthBytes + 1 + 4]byte
	if _, err := io.ReadFull(replies, ready[:]); err != nil {
		return errChildEnded // it has said why
	}
	if theirs := binary.LittleEndian.Uint32(ready[lengthBytes+1:]); theirs != definitions {
		return fmt.Errorf("the cluster's features went from version %d to %d while the callers were connecting", definitions, theirs)
	}
	return nil
}

// Bind has the children take turns, since requests that met in one by chance would wait for its thread. Each picks a client at random.
func (group *children) Bind(x *Exchange) func() {
	return func() {
		group.last = (group.last + 1) % ChildrenPerLane
		group.all[group.last].send(x)
	}
}

func (group *children) Close() {
	for _, c := range group.all {
		if c != nil {
			c.close()
		}
	}
}

// Poll takes the replies that have come.
func (group *children) Poll() {
	for _, c := range group.all {
		c.poll()
	}
}

// close waits for the process, which ends with its input.
func (c *child) close() {
	_, _, _ = c.requests.Close(), c.replies.Close(), c.process.Wait()
}

func (c *child) send(x *Exchange) {
	if c.ended {
		x.fail(errChildEnded)
		return
	}
	if len(c.free) == 0 {
		c.free, c.inFlight = append(c.free, uint64(len(c.inFlight))), append(c.inFlight, nil)
	}
	number := c.free[len(c.free)-1]
	c.free, c.inFlight[number] = c.free[:len(c.free)-1], x
	message, start := beginMessage(c.unsent)
	c.unsent = endMessage(x.Request.Append(appendDue(binary.AppendUvarint(message, number), x.Due)), start)
	if start == 0 {
		c.flush()
	}
}

func (c *child) flush() {
	sent, _ := c.requests.Write(c.unsent) // poll finds out if the child has ended
	if sent == len(c.unsent) {
		c.unsent = c.unsent[:0]
	} else {
		c.unsent = c.unsent[sent:]
	}
}

func (c *child) poll() {
	if c.ended {
		return
	}
	if len(c.unsent) > 0 {
		c.flush()
	}
	n, err := c.incoming.readOnce(c.replies.Read, c.handle)
	if n > 0 || errors.Is(err, syscall.EAGAIN) {
		return
	}
	c.ended = true
	for _, x := range c.inFlight {
		if x != nil {
			x.fail(errChildEnded)
		}
	}
}

func (c *child) handle(message []byte) {
	in := codec.NewReader(message)
	kind, number := in.Byte(), in.Uvarint()
	if kind == workMessage {
		c.worked.Store(int64(number))
		return
	}
	x := c.inFlight[number]
	c.free, c.inFlight[number] = append(c.free, number), nil
	switch kind {
	case mistakeMessage:
		x.fail(RejectedError{string(in.Rest())})
	case skipMessage:
		x.fail(traffic.ErrNotSent)
	default:
		x.Took = time.Duration(in.Uvarint())
		x.Reply = c.codec.read(&in, c.features)
		x.Done()
	}
}

func (group *children) worked() (sum time.Duration) {
	for _, c := range group.all {
		sum += time.Duration(c.worked.Load())
	}
	return sum
}
