package coldstore

import (
	"example.com/velocity/internal/machine/offheap"
	"example.com/velocity/internal/machine/prefetch"
)

// A key gains a use with each read, and keeps its uses as a ghost. It loses one each time that the store has missed
// several times as many keys as it caches, so a flood can't hurry that much.
//
// Records start in the short probation queue. At its end they become regulars if they have two uses and there is room.
// A regular stays while it has a use, so room comes only from keys that nobody reads any more.

const (
	// missesPerAging is how many misses, for each record, cost every key a use.
	missesPerAging = 8

	probationShare = 8 // of the log

	// Of a store's bytes, the index takes up to a quarter for its records, or an eighth to have room for ghosts.
	indexShare      = 4
	ghostIndexShare = 8

	// Percentages of a full log. The rest is for probation, and for replaced records that wait to be swept.
	promoteBelow = 62
	mostRegular  = 75

	// spareChunks are those of a store's share that sweeping tries to keep free.
	spareChunks = 4
	// sweepFactor is the bytes swept for each one added. It is enough when the regulars are at their most.
	sweepFactor = 8
	sweptAtOnce = 16
)

func (c *storeCache) crowdedLocked() bool {
	share := c.shared.share.Load()
	return c.bytesLocked() > max(share-int64(spareChunks*c.records.chunkSize()), share/4*3)
}

// roomyLocked reports whether there is room for keys that nobody has read.
func (c *storeCache) roomyLocked() bool {
	return !c.crowdedLocked() && c.bytesLocked() < c.shared.share.Load()/4*3 && offheap.Ample()
}

// makeRoomLocked reports whether a record may be added, and notes the sweeping that this calls for.
func (c *storeCache) makeRoomLocked(t tier, size int) bool {
	if !c.crowdedLocked() {
		return true
	}
	c.owed += sweepFactor * size
	return c.records.fits(t, size) || c.records.bytes()+int64(c.records.chunkSize()) <= c.shared.share.Load()
}

func (c *storeCache) growIndexLocked() {
	index, share := c.index.Load(), c.shared.share.Load()
	doubled := 2 * index.bytes()
	due := c.indexed >= fullAt*len(index.lines) && doubled <= share/indexShare ||
		c.evicted && doubled <= share/ghostIndexShare
	if next := index.grown(due); next != index {
		c.index.Store(next)
	}
}

// ageLocked follows a miss. It takes a use from the keys of as many lines as are due, and drops those that had none.
func (c *storeCache) ageLocked() {
	if !c.evicted {
		return
	}
	index := c.index.Load()
	if index.doubled != nil {
		return
	}
	const leastMisses = 1024 // bounds the lines for one miss, when there are few records
	period := max(missesPerAging*c.indexed, len(index.lines), leastMisses)
	for c.aging += len(index.lines); c.aging >= period; c.aging -= period {
		c.hand = (c.hand + 1) % len(index.lines)
		line := &index.lines[c.hand]
		for at := range line {
			if s := line.load(at); s.uses() > 0 {
				line.store(at, s-oneUse)
			} else if s != 0 {
				c.setLocked(line, at, 0)
			}
		}
	}
}

func (c *storeCache) sweepOwedLocked() {
	for c.owed > 0 && c.crowdedLocked() && c.records.bytes() > 0 {
		c.owed -= c.sweepLocked(true)
	}
	c.owed = min(c.owed, 0)
}

// tidy gives back the memory beyond the store's share, and that of replaced records once they are half of the log.
func (c *storeCache) tidy(pace func()) {
	const stepsPerPace = 64
	left := sweepFactor * c.stats().Bytes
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
	if c.records.bytes() == 0 || !over && c.logged <= 2*(c.live[probation]+c.live[regular]) {
		return 0
	}
	return c.sweepLocked(over || c.evicted)
}

func (c *storeCache) tierToSweep() tier {
	onProbation, regulars := len(c.records.queues[probation].chunks), len(c.records.queues[regular].chunks)
	if regulars == 0 || onProbation > max(1, (onProbation+regulars)/probationShare) {
		return probation
	}
	return regular
}

// usesToStay returns how many uses a record at the end of a queue needs, to go on as a regular.
func (c *storeCache) usesToStay(t tier) int {
	switch percent := 100 * c.live[regular] / max(c.logged, 1); {
	case percent >= mostRegular:
		return maxUses + 1
	case percent < promoteBelow && t == regular:
		return 0
	case percent < promoteBelow:
		return 2
	case t == regular:
		return 1 + int(percent-promoteBelow)*maxUses/(mostRegular-promoteBelow)
	}
	return maxUses + 1
}

// sweepLocked goes through a few of the oldest records, and returns their size. Unless it may evict, all stay.
func (c *storeCache) sweepLocked(evict bool) (swept int) {
	t, needed := c.tierToSweep(), 0
	if evict {
		c.evicted, needed = true, c.usesToStay(t)
	}
	var lines prefetch.List
	var digests [sweptAtOnce]digest
	places := c.records.oldest(t, make([]place, 0, sweptAtOnce))
	for i, at := range places {
		digests[i] = digestOf(c.records.record(at).key())
		lines.Write(prefetch.Address(c.line(digests[i])))
	}
	lines.Issue()
	for i, at := range places {
		swept += c.sweepRecordLocked(at, digests[i], needed)
	}
	c.records.dropSwept(t)
	return swept
}

func (c *storeCache) sweepRecordLocked(from place, d digest, usesToStay int) (size int) {
	r, line := c.records.record(from), c.line(d)
	size = recordSize(r.length())
	c.logged -= int64(newSlot(d, 0, size, from).span())
	switch at, s := line.find(d); {
	case s.place() != from: // it was replaced
	case s.uses() < usesToStay:
		c.setLocked(line, at, s.ghost())
	default:
		moved, to := c.records.add(regular, size)
		copy(moved, r)
		c.setLocked(line, at, newSlot(d, s.uses(), size, to))
	}
	return size
}
