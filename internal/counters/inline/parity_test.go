package inline

import (
	"bytes"
	"errors"
	"testing"

	"example.com/velocity/internal/model/event"
)

func TestARecordWithAnyFlippedBitOfItsKeyOrContentIsNotUsed(t *testing.T) {
	key := event.Hash{Hi: 0x0123456789abcdef, Lo: 7}
	for _, size := range []int{1, 42, 700} {
		var table table
		s := table.put(table.find(key), key, bytes.Repeat([]byte{0x5b}, size), 3)
		for bit := range 8 * (recordAt + size) {
			if bit/8 == classAt { // it says only how much room there is
				continue
			}
			s.entry[bit/8] ^= 1 << (bit % 8)
			if failure := panicOf(func() { table.find(key).record() }); !errors.Is(failure, errFlipped) {
				t.Fatalf("with bit %d of a record of %d bytes flipped, got %v", bit, size, failure)
			}
			s.entry[bit/8] ^= 1 << (bit % 8)
		}
		if found := table.find(key); found.entry.stamp() != 3 {
			t.Errorf("the stamp is %d", found.entry.stamp())
		}
		table.release()
	}
}

func panicOf(f func()) (failure error) {
	defer func() { failure, _ = recover().(error) }()
	f()
	return nil
}
