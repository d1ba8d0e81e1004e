package inline

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/velocity/internal/model/event"
)

func TestAClassIsTheLeastThatHoldsASize(t *testing.T) {
	for size := 1; size < 1<<28; size += 1 + size/1000 {
		if c := classFor(size); c.size() < size || (c-1).size() >= size {
			t.Fatalf("%d bytes get class %d, of %d", size, c, c.size())
		}
	}
}

func remove(from *table, key event.Hash) {
	p := from.partOf(key)
	from.remove(p, slices.Index(p.slots, *from.find(key).slot))
}

func TestATableHoldsWhatAMapDoes(t *testing.T) {
	random, model := rand.New(rand.NewPCG(1, 1)), map[event.Hash][]byte{}
	var table table
	defer table.release()
	keys := make([]event.Hash, 2000)
	for i := range keys { // they share two parts, and many share a tag
		keys[i] = event.Hash{Hi: random.Uint64N(2)<<63 | random.Uint64N(500)*8_589_934, Lo: uint32(i)}
	}
	for range 100_000 {
		key := keys[random.IntN(len(keys))]
		s := table.find(key)
		if want, found := model[key]; found != (s.entry != nil) || !bytes.HasPrefix(s.entry.record(), want) {
			t.Fatalf("%v is there: %v", key, s.entry != nil)
		}
		if s.entry != nil && random.IntN(3) == 0 {
			remove(&table, key)
			delete(model, key)
			continue
		}
		model[key] = bytes.Repeat([]byte{byte(random.Uint32())}, 1+random.IntN(4*largestShared)>>random.IntN(30))
		s = table.put(s, key, model[key], uint16(random.Uint32()))
		s.seenAgain()
		if got := table.partOf(key).keyOf(*s.slot, s.entry); got != key {
			t.Fatalf("%v is stored as %v", key, got)
		}
		table.compact(4)
	}
	for key := range model {
		remove(&table, key)
	}
	if table.keys != 0 || table.heap.bytes != 0 {
		t.Fatalf("an empty table has %d keys, in %d bytes", table.keys, table.heap.bytes)
	}
}

func TestStampsKeepTheirOrderWhenEpochsCountRound(t *testing.T) {
	for _, streamed := range []Epoch{0, epochMask - 1, 1<<16 - 2} {
		w := residents{Setting: &Setting{Streamed: streamed, Epoch: streamed + 5}}
		for ahead := -5; ahead <= 5; ahead++ {
			stamp := (&residents{Setting: &Setting{Epoch: streamed + Epoch(ahead)}}).stamp()
			if w.streamed(stamp) != (ahead <= 0) || w.streamed(stamp|asLoaded) != (ahead <= 0) {
				t.Errorf("a stamp %d after epoch %d is streamed: %v", ahead, streamed, w.streamed(stamp))
			}
		}
	}
}

func TestRecordsThatGrowTogetherLeaveLittleUnused(t *testing.T) {
	const keys, longest = 20_000, 500
	var table table
	defer table.release()
	keyOf := func(n int) event.Hash { return event.Hash{Hi: uint64(n) * 0x9e3779b97f4a7c15} }
	for size := 10; size <= longest; size += 10 {
		for n := range keys {
			s := table.find(keyOf(n))
			if s.entry != nil && !bytes.HasPrefix(s.entry.record(), bytes.Repeat([]byte{byte(n)}, size-10)) {
				t.Fatalf("record %d has changed", n)
			}
			table.put(s, keyOf(n), bytes.Repeat([]byte{byte(n)}, size), 0)
			table.compact(1)
		}
	}
	var taken int64
	for _, chunk := range table.heap.chunks {
		taken += int64(len(chunk.memory))
	}
	if taken > 2*keys*longest || taken+table.slotBytes != table.bytes() {
		t.Errorf("%d bytes of records take %d, and the table owns up to %d", keys*longest, taken, table.bytes())
	}
}

func TestRemovingByKeyMissesNoneInPartsOfAnySize(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for size := range 1000 {
		var table table
		keys := make([]event.Hash, size%300)
		for i := range keys {
			keys[i] = event.Hash{Hi: random.Uint64() >> partBits, Lo: random.Uint32()}
			table.put(table.find(keys[i]), keys[i], []byte{1}, 0)
		}
		table.removeAllIf(&table.parts[0], func(key event.Hash, _ entry) bool { return key.Lo%4 != 0 })
		for _, key := range keys {
			if stays := table.find(key).entry != nil; stays != (key.Lo%4 == 0) {
				t.Fatalf("among %d keys, %v stays: %v", len(keys), key, stays)
			}
		}
		table.release()
	}
}

func TestCompactingAfterATableHasShrunkMovesFewRecordsForEachTouch(t *testing.T) {
	const keys = 500_000
	var table table
	defer table.release()
	keyOf := func(n int) event.Hash { return event.Hash{Hi: uint64(n) * 0x9e3779b97f4a7c15} }
	for n := range keys {
		table.put(table.find(keyOf(n)), keyOf(n), make([]byte, 200), 0)
	}
	for n := 0; table.heap.emptying == 0; n += 2 {
		remove(&table, keyOf(n))
		table.compact(1)
	}
	touches, moves := 0, table.keys/unusedShare
	for ; table.heap.emptying > 0; touches++ {
		table.compact(1)
	}
	if moves > touches || table.heap.waste() > 0 || table.keys > keys*3/4 {
		t.Errorf("%d touches moved %d records, and left %d bytes unused beside %d", touches, moves, table.heap.unused, table.heap.bytes)
	}
}
