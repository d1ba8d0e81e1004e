package coldstore

import (
	"example.com/velocity/internal/machine/offheap"
	"example.com/velocity/internal/machine/prefetch"
)

// Eviction sweeps the oldest records of a queue. One that was read since it last moved goes to the end of the regular
// queue, at the price of a use, and the others leave ghosts. A key whose ghost is still there comes back as a regular.
// So keys that are read once pass through the short queue, and displace only each other.

const (
	probationShare = 8 // of the log
	indexShare     = 4 // of a store's bytes, at most
	// spareChunks are those of a store's share that sweeping tries to keep free.
	spareChunks = 4
	// sweepFactor is the bytes swept for each one added. It is enough when every record has all its uses.
	sweepFactor = maxUses + 1
	sweptAtOnce = 16
)

// tierAfter returns the queue for the record that follows a slot's.
func (c *storeCache) tierAfter(old slot) tier {
	switch {
	case old == 0:
		return probation
	case old.place() == nowhere || old.uses() > 0:
		return regular
	}
	return c.records.chunkOf(old.place()).tier
}

func (c *storeCache) crowdedLocked() bool {
	share := c.shared.share.Load()
	return c.bytesLocked() > max(share-int64(spareChunks*c.records.chunkSize()), share/4*3)
}

// roomyLocked reports whether there is room for keys that nobody has read.
func (c *storeCache) roomyLocked() bool {
	return !c.crowdedLocked() && c.bytesLocked() < c.shared.share.Load()/8*7 && offheap.Ample()
}

// makeRoomLocked reports whether a record may be added, and notes the sweeping that this calls for.
func (c *storeCache) makeRoomLocked(t tier, size int) bool {
	if !c.crowdedLocked() {
		return true
	}
	c.owed += sweepFactor * size
	return c.records.fits(t, size) || c.records.bytes()+int64(c.records.chunkSize()) <= c.shared.share.Load()
}

func (c *storeCache) sweepOwedLocked() {
	for c.owed > 0 && c.records.bytes() > 0 {
		c.owed -= c.sweepLocked(true)
	}
	c.owed = min(c.owed, 0)
}

// tidy gives back the memory beyond the store's share, and that of replaced records once they are half of the log.
func (c *storeCache) tidy(pace func()) {
	const stepsPerPace = 64
	left := c.stats().Bytes
	for step := 1; left > 0; step++ {
		swept := c.tidyStep()
		if swept == 0 {
			return
		}
		left -= int64(swept)
		if step%stepsPerPace == 0 {
			pace()
		}
	}
}

func (c *storeCache) tidyStep() (swept int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	over := c.bytesLocked() > c.shared.share.Load()
	if c.records.bytes() == 0 || !over && c.logged <= 2*c.live {
		return 0
	}
	return c.sweepLocked(over)
}

func (c *storeCache) tierToSweep() tier {
	onProbation, regulars := len(c.records.queues[probation].chunks), len(c.records.queues[regular].chunks)
	if regulars == 0 || onProbation > max(1, (onProbation+regulars)/probationShare) {
		return probation
	}
	return regular
}

// sweepLocked goes through a few of the oldest records, and returns their size. Unless it may evict, it moves all that are indexed.
func (c *storeCache) sweepLocked(evict bool) (swept int) {
	t := c.tierToSweep()
	var lines prefetch.List
	var digests [sweptAtOnce]digest
	places := c.records.oldest(t, make([]place, 0, sweptAtOnce))
	for i, at := range places {
		digests[i] = digestOf(c.records.record(at).key())
		lines.Write(prefetch.Address(c.line(digests[i])))
	}
	lines.Issue()
	for i, at := range places {
		swept += c.sweepRecordLocked(at, digests[i], evict)
	}
	c.records.dropSwept(t)
	return swept
}

func (c *storeCache) sweepRecordLocked(from place, d digest, evict bool) (size int) {
	r, line := c.records.record(from), c.line(d)
	size = recordSize(r.length())
	c.logged -= int64(newSlot(d, 0, size, from).span())
	at, s := line.find(d)
	uses := s.uses()
	if evict {
		uses--
	}
	switch {
	case s.place() != from: // it was replaced
	case uses < 0:
		c.setLocked(line, at, ghostOf(d))
	default:
		moved, to := c.records.add(regular, size)
		copy(moved, r)
		c.setLocked(line, at, newSlot(d, uses, size, to))
	}
	return size
}
