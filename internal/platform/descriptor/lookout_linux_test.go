package descriptor

import (
	"encoding/binary"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/velocity/internal/testing/must"
)

func TestAnInterruptedLookoutMissesNoEvent(t *testing.T) {
	set, bell := must.Get(unix.EpollCreate1(0)), must.Get(unix.Eventfd(0, unix.EFD_NONBLOCK))
	defer unix.Close(set)
	defer unix.Close(bell)
	if err := unix.EpollCtl(set, unix.EPOLL_CTL_ADD, bell, &unix.EpollEvent{Events: unix.EPOLLIN}); err != nil {
		t.Fatal(err)
	}
	l := must.Get(NewLookout(set))
	for range 200 {
		go l.Interrupt()
		if !l.Await() {
			t.Fatal("an interrupted lookout said that it was closed")
		}
		must.Get(unix.Write(bell, binary.NativeEndian.AppendUint64(nil, 1)))
		time.Sleep(100 * time.Microsecond) // so that Go's poller takes the signal while nobody waits
		l.Await()
		must.Get(unix.Read(bell, make([]byte, 8)))
	}
	if l.Close() != nil || l.Await() {
		t.Error("a closed lookout said that it was open")
	}
}
