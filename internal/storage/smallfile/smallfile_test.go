package smallfile

import (
	"errors"
	"log/slog"
	"slices"
	"syscall"
	"testing"
	"time"

	"example.com/velocity/internal/platform/host/simhost"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/testing/must"
)

func TestAFileIsGoneOnlyIfBothCopiesAreKnownToBe(t *testing.T) {
	faults := map[string]func(*simfs.FS, string) error{
		"sound":      func(*simfs.FS, string) error { return nil },
		"missing":    (*simfs.FS).Remove,
		"damaged":    func(disk *simfs.FS, path string) error { return disk.FlipByte(path, 5) },
		"unreadable": func(disk *simfs.FS, path string) error { return disk.FailReads(path, syscall.EIO) },
	}
	for first, spoilFirst := range faults {
		for second, spoilSecond := range faults {
			disk, both := simfs.New(1), []string{first, second}
			must.Succeed(t, Write(disk, "/f", []byte("fact")))
			must.Succeed(t, errors.Join(spoilFirst(disk, "/f"), spoilSecond(disk, "/f.copy")))
			data, err := Read(disk, "/f")
			sound := slices.Contains(both, "sound")
			if (string(data) == "fact") != sound || Gone(err) != (!sound && !slices.Contains(both, "unreadable")) {
				t.Errorf("%v gave %q and %v", both, data, err)
			}
		}
	}
}

func TestAReservedMarkNeedsNoRoom(t *testing.T) {
	disk := simfs.New(1)
	must.Succeed(t, Reserve(disk, "/f"))
	disk.SetFull(true)
	must.Succeed(t, Mark(disk, "/f"))
	if disk.Crash(); !slices.Equal(disk.Files("/"), []string{"/f"}) {
		t.Errorf("the disk has %v", disk.Files("/"))
	}
}

func TestTheLatestValueIsSavedOnceWritesSucceed(t *testing.T) {
	clock, failure := simhost.New(1), error(syscall.ENOSPC)
	v := Value[int]{Host: clock.NewHost(), Logger: slog.New(slog.DiscardHandler), Write: func(int) error { return failure }}
	v.Set(1)
	v.Set(2)
	if clock.Run(time.Second); v.Stored != 0 || !errors.Is(v.Err(), failure) {
		t.Errorf("on a full disk %d is stored, with %v", v.Stored, v.Err())
	}
	failure = nil
	if clock.Run(time.Second); v.Stored != 2 || v.Err() != nil {
		t.Errorf("with room %d is stored, with %v", v.Stored, v.Err())
	}
}
