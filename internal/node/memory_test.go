package node

import "testing"

func TestSeatsAndTheirCountersFitInANodesMemory(t *testing.T) {
	for _, memory := range []int64{76 << 20, 230 << 20, 8 << 30} {
		c := Config{Memory: memory, SeatMemory: 1 << 20}
		for seats := int64(1); seats <= int64(c.MostSeats()); seats++ {
			if share := c.shareAmong(seats); seats*share+(seats-1)*c.SeatMemory > memory || share < c.SeatMemory {
				t.Fatalf("with %d MiB, each of %d seats has %d KiB for its counters", memory>>20, seats, share>>10)
			}
		}
	}
}
