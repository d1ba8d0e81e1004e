package shardlog

import (
	"crypto/rand"
	"testing"
)

// A shard that a growth has filled has a few large entries, and then the many small ones of its calls.
func TestProgressThroughALogGoesByItsBytes(t *testing.T) {
	const large, small = 20, 2000
	for _, fileSize := range []int64{256 << 10, 8 << 20} {
		h, options := newHarness(t, 1), testOptions
		options.FileSize = fileSize
		log, err := Open(h.disk, testDir, options)
		h.must(err)
		add := func(count, size int) {
			entries := make([]Entry, count)
			for i := range entries {
				entries[i] = Entry{Index: log.Last() + 1 + uint64(i), Term: 1, Data: make([]byte, size)}
				rand.Read(entries[i].Data)
			}
			h.must(log.Append(entries, State{Term: 1}))
		}
		for range large {
			add(1, 64<<10)
		}
		add(small, 8)
		for through, want := range map[uint64][2]uint64{0: {0, 0}, large / 2: {45, 52}, large: {94, 99}, large + small - 1: {98, 99}, large + small: {100, 100}} {
			if got := log.Percent(0, through, large+small); got < want[0] || got > want[1] {
				t.Errorf("in files of %d bytes, entry %d is at %d%%", fileSize, through, got)
			}
		}
	}
}
