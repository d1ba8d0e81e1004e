package rollout

import (
	"testing"
	"time"
)

// A taker answers one pass after another at a fixed rate, and each answer takes a round trip more.
func TestAGiversWindowFollowsItsTaker(t *testing.T) {
	const least, size, roundTrip, length = 2 << 20, 256 << 10, 200 * time.Millisecond, 20 * time.Second
	var p replayer
	var now, freeAt time.Duration
	for _, bytesPerSecond := range []int{50 << 20, 4 << 20, 30 << 20} {
		var taken int
		var waited time.Duration
		for end := now + length; now < end; taken += size {
			for p.open < least+p.widening {
				p.offered, p.open = append(p.offered, &pass{open: size, offeredAt: now}), p.open+size
			}
			offeredAt := p.offered[0].offeredAt
			freeAt = max(freeAt, offeredAt) + size*time.Second/time.Duration(bytesPerSecond)
			now = freeAt + roundTrip
			waited = now - offeredAt
			p.endOldest(now)
		}
		if rate := taken / int(length.Seconds()); rate < bytesPerSecond*9/10 || waited >= time.Second {
			t.Errorf("a taker of %d bytes a second got %d, and the last offer waited %v", bytesPerSecond, rate, waited)
		}
	}
}
