package node

import (
	"testing"

	"example.com/velocity/internal/disk/vfs"
	"example.com/velocity/internal/disk/wal"
	"example.com/velocity/internal/host/realhost"
)

func TestARecordIsNotReleasedBeforeItsFrameIsServed(t *testing.T) {
	log, _, err := wal.Open(wal.Config{FS: vfs.OS, Dir: t.TempDir(), Host: realhost.New()}, func([]byte) {})
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	var j journal
	first := j.pin(log)
	log.Append([]byte("slow"), nil)
	second := j.pin(log)
	log.Append([]byte("quick"), nil)
	j.unpin(second)
	if got := j.servedThrough(log); got != first {
		t.Errorf("served through %d, while the frame at %d is not", got, first)
	}
	j.unpin(first)
	if got := j.servedThrough(log); got != log.End() {
		t.Errorf("served through %d of %d", got, log.End())
	}
}
