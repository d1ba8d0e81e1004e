package fifo

import (
	"math/rand/v2"
	"testing"
)

func TestAQueueActsAsASliceAndKeepsFewChunks(t *testing.T) {
	var q Queue[int]
	var want []int
	random := rand.New(rand.NewPCG(1, 2))
	for step := range 100_000 {
		growing := step/5000%2 == 0
		switch draw := random.IntN(10); {
		case len(want) == 0 || draw < 3 || growing && draw < 6:
			q.Add(step)
			want = append(want, step)
		case draw < 8:
			if got := q.TakeFirst(); got != want[0] {
				t.Fatalf("the first is %d, want %d", got, want[0])
			}
			want = want[1:]
		default:
			if got := q.TakeLast(); got != want[len(want)-1] {
				t.Fatalf("the last is %d, want %d", got, want[len(want)-1])
			}
			want = want[:len(want)-1]
		}
		if i := len(want) / 2; q.Len() != len(want) || len(want) > 0 && *q.At(i) != want[i] || len(q.chunks) > len(want)/chunkItems+2 {
			t.Fatalf("at step %d it has %d items in %d chunks, want %d", step, q.Len(), len(q.chunks), len(want))
		}
	}
}

func TestBurstsMakeNoGarbageAndAnEmptiedQueueKeepsLittle(t *testing.T) {
	var q Queue[int]
	burst := func(items int) {
		for range items {
			q.Add(0)
		}
		for range items {
			q.TakeFirst()
		}
	}
	if burst(1000 * chunkItems); len(q.spare) > leastSpare {
		t.Errorf("it keeps %d chunks", len(q.spare))
	}
	if allocations := testing.AllocsPerRun(100, func() { burst(leastSpare * chunkItems) }); allocations > leastSpare/2 { // for the list of chunks
		t.Errorf("a burst allocates %v times", allocations)
	}
}
