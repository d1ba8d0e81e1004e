package realhost

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/velocity/internal/testing/must"
)

func TestAGuestWakesForEveryCallTimerAndSocketWhetherOrNotItParks(t *testing.T) {
	guest, fd := must.Get(StartGuest(New())), must.Get(unix.Eventfd(0, unix.EFD_NONBLOCK))
	defer unix.Close(fd)
	defer guest.Close()
	woke := make(chan struct{})
	if err := guest.WatchSocket(fd, func() {
		_, _ = unix.Read(fd, make([]byte, 8))
		woke <- struct{}{}
	}); err != nil {
		t.Fatal(err)
	}
	for round := range 1000 {
		guest.After(time.Duration(round%3)*time.Microsecond, func() {
			guest.SetParking(round%5 != 0)
			woke <- struct{}{}
		})
		<-woke
		if round%2 == 0 {
			signal(uintptr(fd))
			<-woke
		}
	}
}
