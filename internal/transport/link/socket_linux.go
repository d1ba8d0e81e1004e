package link

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"time"

	"example.com/velocity/internal/platform/descriptor"
)

// tcpMinRetransmit is the socket option TCP_RTO_MIN_US of Linux 6.15.
const tcpMinRetransmit = 45

// A direct reads and writes a socket without telling Go's scheduler, which is safe as neither call blocks. Telling it
// wakes its monitor thread, which costs a quiet process more than the call does.
// One goroutine may read and one may write at a time.
type direct struct {
	raw              syscall.RawConn
	reading, writing transfer
}

// A transfer is the arguments and results of one system call.
type transfer struct {
	attempt func(fd uintptr) (done bool) // made once, so that a call allocates nothing
	data    []byte
	count   int
	err     error
}

func (d *direct) attach(conn net.Conn) {
	tcp, ok := conn.(syscall.Conn)
	if !ok {
		return
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Control(retransmitSooner)
	d.raw = raw
	d.reading.attempt = func(fd uintptr) bool {
		d.reading.count, d.reading.err = descriptor.Socket(fd).Receive(d.reading.data)
		return !errors.Is(d.reading.err, syscall.EAGAIN)
	}
	d.writing.attempt = func(fd uintptr) bool {
		d.writing.count, _ = descriptor.Socket(fd).Send(d.writing.data)
		return true
	}
}

// read is conn.Read.
func (d *direct) read(conn net.Conn, data []byte) (int, error) {
	if d.raw == nil || len(data) == 0 {
		return conn.Read(data)
	}
	t := &d.reading
	t.data = data
	err := d.raw.Read(t.attempt)
	t.data = nil
	switch {
	case err != nil:
		return 0, err
	case t.err != nil:
		return 0, os.NewSyscallError("read", t.err)
	case t.count == 0:
		return 0, io.EOF
	}
	return t.count, nil
}

// write returns how many bytes the kernel took at once. The blocking write of the rest meets any error again.
func (d *direct) write(data []byte) int {
	if d.raw == nil {
		return 0
	}
	t := &d.writing
	t.data, t.count = data, 0
	_ = d.raw.Write(t.attempt)
	t.data = nil
	return t.count
}

func (d *direct) acknowledged(within time.Duration) (is bool) {
	if d.raw != nil { // the call fails only once the connection is closed
		_ = d.raw.Control(func(fd uintptr) { is = descriptor.Socket(fd).Acknowledged(within) })
	}
	return is
}

// retransmitSooner keeps one lost packet from holding a link for 200 ms.
// The kernel refuses less than two of its ticks, and an old one refuses every value.
func retransmitSooner(fd uintptr) {
	for _, microseconds := range [...]int{5_000, 8_000, 20_000} {
		if syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, tcpMinRetransmit, microseconds) == nil {
			return
		}
	}
}

func (d *direct) expectGaps() {
	const usualMicroseconds = 200_000
	if d.raw != nil { // where either call fails, the shorter timeout wasn't set
		_ = d.raw.Control(func(fd uintptr) {
			_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, tcpMinRetransmit, usualMicroseconds)
			descriptor.Socket(fd).AvoidPacing()
		})
	}
}
