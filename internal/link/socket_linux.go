package link

import (
	"net"
	"syscall"
)

// tcpMinRetransmit is the socket option TCP_RTO_MIN_US of Linux 6.15.
const tcpMinRetransmit = 45

// A directWriter writes what the kernel takes at once, and never waits. One goroutine uses it at a time.
type directWriter struct {
	raw     syscall.RawConn
	attempt func(fd uintptr) bool // made once, so that a write allocates nothing
	data    []byte
	written int
}

func (w *directWriter) attach(conn net.Conn) {
	tcp, ok := conn.(syscall.Conn)
	if !ok {
		return
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Control(retransmitSooner)
	w.raw = raw
	w.attempt = func(fd uintptr) bool {
		w.written, _ = syscall.Write(int(fd), w.data)
		return true
	}
}

// write returns how many bytes it wrote. The blocking write of the rest meets any error again.
func (w *directWriter) write(data []byte) int {
	if w.raw == nil {
		return 0
	}
	w.data, w.written = data, 0
	_ = w.raw.Write(w.attempt)
	w.data = nil
	return max(w.written, 0)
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
