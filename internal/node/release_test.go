package node

import (
	"testing"

	"example.com/velocity/internal/disk/simfs"
	"example.com/velocity/internal/disk/wal"
	"example.com/velocity/internal/disk/witness"
	"example.com/velocity/internal/host/simhost"
)

func TestARecordIsNotReleasedBeforeItsFrameIsServed(t *testing.T) {
	config := wal.Config{FS: simfs.New(1), Dir: "/wal", Host: simhost.New(1).NewHost(), Witness: witness.InMemory(), Version: 1}
	log, _, err := openSharedLog(config, nil)
	if err != nil {
		t.Fatal(err)
	}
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
