package shardlog

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"sync"
	"testing"
	"time"

	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/must"
)

func TestALongScanThatSharesItsUnpackingVisitsEveryEntryUpToAnyDamage(t *testing.T) {
	const count = 4000
	shared, disk := 0, simfs.New(1)
	log := must.Get(Open(disk, testDir, Options{Codec: testCodec{}, Share: func(tasks int, do func(int)) {
		var threads sync.WaitGroup
		for task := range tasks {
			threads.Go(func() { do(task) })
		}
		threads.Wait()
		shared += tasks
	}}))
	defer log.Close()
	var entries []Entry
	for index := range uint64(count) {
		entries = append(entries, Entry{Index: index + 1, Data: bytes.Repeat(fmt.Appendf(nil, "%10d", index), 100)})
	}
	must.Succeed(t, log.Append(entries, State{Commit: count, Time: 1}))
	must.Get(log.Roll())
	must.Succeed(t, log.Append(nil, State{Commit: count, Time: 2}))
	for p := (Packing{Before: math.MaxUint64, Size: 1, Span: time.Hour}); log.Archive.Packable(p) > 0; {
		must.Succeed(t, log.Archive.Pack(p, func() {}))
	}
	scan := func(from, to uint64) (next uint64, err error) {
		err = log.Scan(from, to, func(e Entry) error {
			if e.Index != from || !bytes.Equal(e.Data, entries[from-1].Data) {
				t.Fatalf("entry %d came in place of %d, with %q", e.Index, from, e.Data[:10])
			}
			from++
			return nil
		})
		return from, err
	}
	for _, s := range []Span{{From: 1, To: count}, {From: 77, To: 3001}, {From: 2000, To: 2300}} {
		if next, err := scan(s.From, s.To); next != s.To+1 || err != nil || shared == 0 {
			t.Fatalf("a scan of %v ended before %d with %v, having shared %d blocks", s, next, err, shared)
		}
	}
	segment := log.view.Load().full[0]
	must.Get(must.Get(disk.Open(log.path(segment.name()))).WriteAt([]byte("damage"), segment.size/2))
	if next, err := scan(1, count); !errors.Is(err, vfs.ErrDamaged) || next < count/2-100 {
		t.Errorf("with damage halfway, a scan ended before %d with %v", next, err)
	}
}
