package tiers

import (
	"slices"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/vfs"
)

// mostChecks are under way at once, which bounds the memory for their pages. The others wait their turn.
const mostChecks = 128

// A Checker finds out whether tiers list anything for an id, on a thread that mustn't wait for the disk. One thread at a time may use it.
type Checker struct {
	reader   *vfs.Reader
	prober   Prober
	passed   Set
	waiting  []*check
	underWay []*check
	spare    []*pageRead
	reads    []*vfs.Read
}

type check struct {
	lookup *ids.Lookup
	set    Set // retained once
	unread int
	listed bool // or it may be, as when a page can't be read
}

type pageRead struct {
	vfs.Read
	check *check
	tier  *Tier
	file  *file
}

// NewChecker returns one that calls wake, on any thread, when there is something to Collect.
func NewChecker(loop host.Loop, wake func()) *Checker {
	return &Checker{reader: vfs.NewReader(loop, wake)}
}

// Start begins a look-up. Collect must follow.
func (c *Checker) Start(set Set, lookup *ids.Lookup) {
	c.waiting = append(c.waiting, &check{lookup: lookup, set: set.Retain()})
}

// Collect calls unlisted for the look-ups that have found nothing. It appends those that need Set.Copies.
func (c *Checker) Collect(listed []*ids.Lookup, unlisted func(*ids.Lookup, ids.Found)) []*ids.Lookup {
	for len(c.waiting)+len(c.underWay) > 0 {
		c.read()
		c.underWay = slices.DeleteFunc(c.underWay, func(k *check) bool {
			switch {
			case k.unread > 0:
				return false
			case k.listed:
				listed = append(listed, k.lookup)
			default:
				unlisted(k.lookup, ids.Found{Met: k.set.widest(k.lookup.Need)})
			}
			k.set.Release()
			return true
		})
		if len(c.waiting) == 0 || len(c.underWay) == mostChecks {
			break
		}
	}
	return listed
}

// read starts the checks whose turn has come, and scans the pages that have arrived.
func (c *Checker) read() {
	c.reads = c.reads[:0]
	for len(c.waiting) > 0 && len(c.underWay) < mostChecks {
		c.begin(c.waiting[0])
		c.waiting[0], c.waiting, c.underWay = nil, c.waiting[1:], append(c.underWay, c.waiting[0])
	}
	c.reader.Start(c.reads)
	c.reads = c.reader.Collect(c.reads[:0])
	for _, read := range c.reads {
		r := read.For.(*pageRead)
		r.check.unread, r.check.listed = r.check.unread-1, r.check.listed || r.mayList()
		*r = pageRead{Read: vfs.Read{Into: r.Into}}
		c.spare = append(c.spare, r)
	}
}

func (c *Checker) begin(k *check) {
	c.passed = c.prober.passing(c.passed[:0], k.set, k.lookup.ID, &k.lookup.Need)
	defer clear(c.passed)
	for _, t := range c.passed {
		f, place := t.fileOf(k.lookup.ID.Hi)
		r := c.newRead()
		r.check, r.tier, r.file = k, t, f
		r.File, r.Offset, r.For = f.handle, int64(t.home(place))*pageSize, r
		k.unread, c.reads = k.unread+1, append(c.reads, &r.Read)
		f.folder.reads.Add(1)
	}
}

func (c *Checker) newRead() (r *pageRead) {
	if len(c.spare) == 0 {
		return &pageRead{Read: vfs.Read{Into: make([]byte, pageSize)}}
	}
	r, c.spare = c.spare[len(c.spare)-1], c.spare[:len(c.spare)-1]
	return r
}

// mayList leaves a page that fails, or that spills, to Set.Copies.
func (r *pageRead) mayList() bool {
	var entries pageReader
	if r.Err != nil || entries.enter(r.tier, r.file, uint64(r.Offset/pageSize), (*page)(r.Into)) != nil {
		return true
	}
	key := ids.Key(r.check.lookup.ID)
	for entries.skipBelow(key.Hi); entries.next(); {
		if !entries.Key.Less(key) {
			return entries.Key == key
		}
	}
	return entries.spills
}

// Close gives up the look-ups that haven't ended.
func (c *Checker) Close() {
	c.reader.Close()
	for _, k := range slices.Concat(c.waiting, c.underWay) {
		k.set.Release()
	}
	c.waiting, c.underWay = nil, nil
}
