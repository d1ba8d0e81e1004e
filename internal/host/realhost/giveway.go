package realhost

import (
	"os"
	"runtime"
	"sync"
	"syscall"
)

// giveWay parks the calling goroutine until the scheduler next polls the network.
//
// runtime.Gosched isn't enough: the scheduler prefers any runnable goroutine to polling, so busy jobs would leave
// requests unread for 10 ms. A goroutine that waits for a pipe of its own is found by the same poll as those requests,
// which happens once a core has run out of work, and at least every 10 ms.
func giveWay() {
	p, ok := pipes.Get().(*pipe)
	if !ok || p.waitForPoll() != nil {
		runtime.Gosched()
		return
	}
	pipes.Put(p)
}

// pipes holds idle pipes. The files of those that it drops are closed by the garbage collector.
var pipes = sync.Pool{New: func() any {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil
	}
	p := &pipe{reader: reader, writer: writer}
	if p.raw, err = reader.SyscallConn(); err != nil {
		return nil
	}
	p.ready = p.signalOnce
	return p
}}

type pipe struct {
	reader, writer *os.File
	raw            syscall.RawConn
	ready          func(uintptr) bool // signalOnce, bound once so that pacing allocates nothing
	signalled      bool
	token          [1]byte
	err            error
}

func (p *pipe) waitForPoll() error {
	p.signalled = false
	if err := p.raw.Read(p.ready); err != nil {
		return err
	}
	if p.err == nil {
		_, p.err = p.reader.Read(p.token[:])
	}
	return p.err
}

// signalOnce makes the pipe readable yet reports that it isn't, which sends the goroutine to wait for the poller.
func (p *pipe) signalOnce(uintptr) (done bool) {
	if p.signalled {
		return true
	}
	p.signalled = true
	_, p.err = p.writer.Write(p.token[:])
	return p.err != nil
}
