package driver

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/platform/thread"
	"example.com/velocity/internal/tools/load/poller"
	"example.com/velocity/internal/tools/load/traffic"
)

const (
	reportWorkEvery = 10 * time.Millisecond
	// childMemory is when a child collects garbage. That would hold up all its clients at once, which no scorer's does.
	childMemory = 512 << 20
)

// A childProcess sends the generator's requests through its own Go clients.
type childProcess struct {
	clients Driver
	schema  *traffic.Schema
	sends   []*childSend // by number
	skipper Skipper
	output  io.Writer
	handled atomic.Int64
	polled  atomic.Int64 // nanoseconds in which nothing came

	mu         sync.Mutex
	message    []byte
	codec      replyCodec
	reportedAt time.Time
}

type childSend struct {
	Exchange
	send   func()
	sentAt time.Time
}

// RunChild is the program of a process that Options.Child makes. It ends with its standard input.
func RunChild(ctx context.Context, o Options) error {
	o.Child, o.Lanes = nil, 1
	clients, definitions, err := Dial(ctx, o)
	if err != nil {
		return err
	}
	defer clients.Close()
	p := &childProcess{clients: clients, skipper: Skipper{Timeout: o.Timeout}, output: os.Stdout}
	p.schema, err = traffic.NewSchema(definitions)
	if err := errors.Join(err, syscall.SetNonblock(syscall.Stdin, true)); err != nil {
		return err
	}
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(childMemory)
	p.write(func(dst []byte) []byte {
		return binary.LittleEndian.AppendUint32(append(dst, readyMessage), definitions.Version)
	})
	if o.Polls() {
		go p.keepPolling()
	}
	var incoming pipeReader
	for requests := os.NewFile(uintptr(syscall.Stdin), "requests"); err == nil; { // now in Go's poller
		_, err = incoming.readOnce(requests.Read, p.start)
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func (p *childProcess) start(message []byte) {
	p.handled.Add(1)
	in := codec.NewReader(message)
	number := in.Uvarint()
	if number == uint64(len(p.sends)) {
		s := new(childSend)
		s.Done = func() { p.reply(number, &s.Reply, time.Since(s.sentAt)) }
		s.send, p.sends = p.clients.Bind(&s.Exchange), append(p.sends, s)
	}
	s := p.sends[number]
	if s.Due = readDue(&in); p.skipper.Skips(s.behind()) {
		p.write(func(dst []byte) []byte { return binary.AppendUvarint(append(dst, skipMessage), number) })
		return
	}
	p.schema.ReadRequest(&s.Request, &in)
	s.sentAt = time.Now()
	s.send()
}

func (p *childProcess) reply(number uint64, r *traffic.Reply, took time.Duration) {
	p.handled.Add(1)
	p.write(func(dst []byte) []byte {
		if r.Err != nil {
			return append(binary.AppendUvarint(append(dst, mistakeMessage), number), r.Err.Error()...)
		}
		return p.codec.append(codec.AppendUvarints(append(dst, replyMessage), number, uint64(took)), r)
	})
}

func (p *childProcess) write(appendMessage func([]byte) []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	message, start := beginMessage(p.message[:0])
	p.message = endMessage(appendMessage(message), start)
	if p.handled.Load() > 0 && time.Since(p.reportedAt) > reportWorkEvery {
		p.reportedAt = time.Now()
		worked := max(CPUTime()-time.Duration(p.polled.Load()), 0)
		message, start = beginMessage(p.message)
		p.message = endMessage(binary.AppendUvarint(append(message, workMessage), uint64(worked)), start)
	}
	_, _ = p.output.Write(p.message) // if the generator has gone, so has the input
}

// keepPolling keeps the process's thread from sleeping. Waking a core can take milliseconds on a virtual machine, and would hold up
// a hundred callers where a scorer's own holds up one.
func (p *childProcess) keepPolling() {
	turns, err := poller.NewTurns()
	for began, handled := time.Now(), int64(0); err == nil; {
		err = turns.Pass()
		before := handled
		if handled = p.handled.Load(); handled == before {
			thread.Yield()
		}
		now := time.Now()
		if handled == before {
			p.polled.Add(int64(now.Sub(began)))
		}
		began = now
	}
}
