package descriptor

import (
	"errors"
	"net"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Duplicate returns a second descriptor for a connection. Closing conn then takes it out of Go's poller.
func Duplicate(conn syscall.Conn) (Socket, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0, err
	}
	var fd int
	var failure error
	err = raw.Control(func(original uintptr) { fd, failure = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	return Socket(fd), errors.Join(err, failure)
}

// Read returns EAGAIN if nothing has arrived, and no bytes and no error at the end of the stream.
func (fd Socket) Read(b []byte) (int, error) { return fd.transfer(unix.SYS_READ, b) }

// Write returns how much the kernel took.
func (fd Socket) Write(b []byte) (int, error) {
	n, err := fd.transfer(unix.SYS_WRITE, b)
	if errors.Is(err, unix.EAGAIN) {
		return 0, nil
	}
	return n, err
}

// transfer doesn't tell the scheduler of a call that can't block, which would wake its monitor and risk the core.
func (fd Socket) transfer(trap uintptr, b []byte) (int, error) {
	n, _, errno := unix.RawSyscall(trap, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// Acknowledged reports that the other machine's TCP has acknowledged all that was sent to it, or else something lately.
func (fd Socket) Acknowledged(within time.Duration) bool {
	info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	return err == nil && (info.Unacked == 0 && info.Probes == 0 || time.Duration(info.Last_ack_recv)*time.Millisecond < within)
}

// Close closes the connection, unless it has another descriptor.
func (fd Socket) Close() error { return unix.Close(int(fd)) }

// IntoConn uses the descriptor up, even if it fails.
func (fd Socket) IntoConn() (net.Conn, error) {
	file := os.NewFile(uintptr(fd), "socket")
	defer file.Close()
	return net.FileConn(file)
}
