package descriptor

import (
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Read returns EAGAIN if nothing has arrived, and no bytes and no error at the end of the stream.
func (fd Socket) Read(b []byte) (int, error) { return fd.transfer(unix.SYS_READ, b) }

func (fd Socket) write(b []byte) (int, error) { return fd.transfer(unix.SYS_WRITE, b) }

// Receive is Read for a socket alone. It skips the checks on files, which take half a microsecond.
func (fd Socket) Receive(b []byte) (int, error) { return fd.transfer(unix.SYS_RECVFROM, b) }

// StampArrivals has the kernel note when each packet arrives.
func (fd Socket) StampArrivals() {
	_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1) // without it, ReceiveStamped gives no time
}

// ReceiveStamped is Receive, and says when the last of the bytes arrived, in Unix nanoseconds. That is zero if they have no stamp.
func (fd Socket) ReceiveStamped(b []byte) (n int, arrived int64, err error) {
	var control struct {
		unix.Cmsghdr
		stamp unix.Timespec
	}
	data := unix.Iovec{Base: unsafe.SliceData(b)}
	data.SetLen(len(b))
	message := unix.Msghdr{Iov: &data, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&control))}
	message.SetControllen(int(unsafe.Sizeof(control)))
	count, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, uintptr(fd), uintptr(unsafe.Pointer(&message)), 0)
	if errno != 0 {
		return 0, 0, errno
	}
	return int(count), control.stamp.Nano(), nil
}

func (fd Socket) send(b []byte) (int, error) { return fd.transfer(unix.SYS_SENDTO, b) }

// transfer doesn't tell the scheduler of a call that can't block, which would wake its monitor and risk the core.
func (fd Socket) transfer(trap uintptr, b []byte) (int, error) {
	n, _, errno := unix.RawSyscall6(trap, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// AvoidPacing is for a connection of requests and replies, which gain nothing by BBR and cost half a microsecond more with it.
// Reno is the one other control of congestion that every process may choose.
func (fd Socket) AvoidPacing() {
	if control, _ := unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION); strings.HasPrefix(control, "bbr") {
		_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno") // it works either way
	}
}

// Acknowledged reports that the other machine's TCP has acknowledged all that was sent to it, or else something lately.
func (fd Socket) Acknowledged(within time.Duration) bool {
	info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	return err == nil && (info.Unacked == 0 && info.Probes == 0 || time.Duration(info.Last_ack_recv)*time.Millisecond < within)
}

// Delivered reports that the kernel holds nothing that the other machine has yet to acknowledge.
func (fd Socket) Delivered() bool {
	held, err := unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)
	return err != nil || held == 0
}

// pollHangUp is the event of a socket whose other end has closed, even if what it sent is unread.
const pollHangUp = unix.POLLRDHUP
