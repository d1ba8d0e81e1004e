package node

import "example.com/velocity/internal/model/cluster"

// leastSeats are allowed on any node, also one that a test has given less memory than a server takes.
const leastSeats = 32

// MostSeats returns how many seats of data shards a node can have within its memory, or zero if that doesn't limit them.
// Their buffers may take half of the counters' memory.
func (c *Config) MostSeats() int {
	if c.SeatMemory == 0 {
		return 0
	}
	return max(int(c.Memory/2/c.SeatMemory), leastSeats)
}

// memoryShare returns what each replica's counters may use.
func (n *Node) memoryShare() int64 {
	l := n.layout.Load()
	counting := len(l.list)
	if l.replica(cluster.Control) != nil {
		counting--
	}
	return n.config.shareAmong(int64(max(counting, 1)))
}

// shareAmong leaves out the buffers of all seats but the first, which the process has allowed for.
func (c *Config) shareAmong(seats int64) int64 {
	return max(c.Memory-(seats-1)*c.SeatMemory, c.Memory/2) / seats
}

// memoryForOffers returns the share by which an import sizes its offers. With many features each row takes more, so that is less.
func (n *Node) memoryForOffers() int64 {
	const least = 1 << 20 // which still fills an offer of the smallest useful size
	share := n.memoryShare()
	return max(share/int64(n.Map().Features.Width()), min(share, least))
}
