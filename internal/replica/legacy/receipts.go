package legacy

import "sync/atomic"

const (
	receiptWords = 1 << 12
	callsPerWord = 32
)

// Receipts remembers which of one connection's latest calls every shard has stored. Forgetting one is safe:
// its event is then delivered to shards that already have it.
type Receipts struct {
	// words[i] holds a run of call numbers in its upper half, and a bit for each of them in its lower.
	words [receiptWords]atomic.Uint64
}

// Confirm records a call. Only one goroutine may call it.
func (c *Receipts) Confirm(number uint32) {
	run := uint64(number / callsPerWord)
	word := &c.words[run%receiptWords]
	old := word.Load()
	if old>>callsPerWord != run {
		old = run << callsPerWord
	}
	word.Store(old | 1<<(number%callsPerWord))
}

// A receipt names the call that brought a row. The zero value is never confirmed.
type receipt struct {
	from   *Receipts
	number uint32
}

func (r receipt) confirmed() bool {
	if r.from == nil {
		return false
	}
	run := uint64(r.number / callsPerWord)
	word := r.from.words[run%receiptWords].Load()
	return word>>callsPerWord == run && word>>(r.number%callsPerWord)&1 != 0
}
