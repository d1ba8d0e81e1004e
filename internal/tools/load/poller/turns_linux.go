package poller

import (
	"encoding/binary"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"example.com/velocity/internal/platform/descriptor"
)

// Turns let a goroutine give way to those that wait for the network, which runtime.Gosched doesn't.
type Turns struct {
	bell   syscall.RawConn
	one    []byte
	rung   bool
	ringIt func(fd uintptr) (done bool) // made once, so that a turn allocates nothing
}

// NewTurns returns some that last as long as they are used.
func NewTurns() (*Turns, error) {
	fd, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	t := &Turns{one: binary.NativeEndian.AppendUint64(nil, 1)}
	t.ringIt = func(fd uintptr) bool {
		if t.rung {
			return true
		}
		_, err := descriptor.Socket(fd).Write(t.one)
		t.rung = true
		return err != nil
	}
	t.bell, err = os.NewFile(uintptr(fd), "turns").SyscallConn()
	return t, err
}

// Pass waits in Go's poller for something that has happened already. So the scheduler looks at the network, and doesn't sleep.
func (t *Turns) Pass() error {
	t.rung = false
	return t.bell.Read(t.ringIt)
}
