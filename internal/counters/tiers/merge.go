package tiers

import (
	"errors"
	"math"
	"slices"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/storage/space"
	"example.com/velocity/internal/storage/vfs"
)

// entriesPerStep take about 100 µs.
const entriesPerStep = 1 << 10

// A Merge is one step of making one tier of several: it writes the next file.
type Merge struct {
	// Replaced are those tiers, after the growing one if this isn't the first step.
	Replaced Set
	info     Info
	layout   layout
	horizon  int64
}

// Fits reports that the step leaves the disk its reserve.
func (m *Merge) Fits() bool { return m.space().Fits(m.layout.fileBytes(), space.Reserve) }

func (m *Merge) space() *space.Gauge { return m.Replaced[0].folder().disk.Space }

// Run returns the tiers that take the place of Replaced, retained once. It blocks.
func (m *Merge) Run(job Job) (Set, error) {
	defer m.space().Promise(m.layout.fileBytes())()
	merged, sources := m.begin()
	part := uint64(len(merged.files))
	first, last := merged.start(part), uint64(math.MaxUint64)
	if part+1 < merged.parts {
		last = merged.start(part+1) - 1
	}
	w := sources[0].folder().newWriter(job, merged)
	if err := w.finish(sources.mergeInto(w, first, last, m.info.Departures.gone(m.horizon))); err != nil {
		return nil, err
	}
	return merged.before(sources), nil
}

// begin returns the tier as far as earlier steps have made it, and those that it is made of.
func (m *Merge) begin() (merged *Tier, sources Set) {
	merged, sources = &Tier{Info: m.info, layout: m.layout, digest: m.Replaced.digest()}, m.Replaced
	merged.demand.Store(sources[0].demand.Load())
	if begun := sources[0]; begun.growing() {
		merged.counts, merged.files, sources = begun.counts, begun.files, sources[1:]
	}
	return merged, sources
}

// before returns a merge's new tier and what is left of its sources, retained once.
func (t *Tier) before(sources Set) Set {
	made := Set{t.retained()}
	for i := 0; i < len(sources) && t.growing(); i++ {
		made = append(made, sources[i].rest(t.start(uint64(len(t.files)))))
	}
	return made
}

// mergeInto writes the entries with hashes from first to last, but for those whose stay has ended. A key that several tiers have stays whole.
func (s Set) mergeInto(w *writer, first, last uint64, gone [stays]bool) error {
	var open []*cursor
	for _, t := range s {
		c := newCursor(w.job, t, first, last)
		defer c.close()
		if c.seek(first) {
			open = append(open, c)
		} else if c.err != nil {
			return c.err
		}
	}
	var listed []uint64
	for count := 1; len(open) > 0; count++ {
		least, alone := leastOf(open)
		if alone {
			if !gone[least.Stay] {
				w.add(least.Entry)
			}
			least.advance()
		} else {
			listed = w.addJoined(open, listed[:0])
		}
		if !alone || least.ended {
			if err := errorOf(open); err != nil {
				return err
			}
			open = slices.DeleteFunc(open, func(c *cursor) bool { return c.ended })
		}
		if count%entriesPerStep == 0 {
			if err := errors.Join(w.err, w.job.Pace()); err != nil {
				return err
			}
		}
	}
	return nil
}

func errorOf(cursors []*cursor) (err error) {
	for _, c := range cursors {
		err = errors.Join(err, c.err)
	}
	return err
}

// leastOf returns the cursor at the least key, if no other is at or very near that key. Which it is is random, so it avoids branching on that.
func leastOf(cursors []*cursor) (_ *cursor, alone bool) {
	least, second := uint64(math.MaxUint64), uint64(math.MaxUint64)
	for i, c := range cursors {
		marked := c.Key.Hi/mostMerged*mostMerged | uint64(i)
		least, second = min(least, marked), min(second, max(least, marked))
	}
	return cursors[least%mostMerged], least/mostMerged != second/mostMerged
}

// addJoined writes the least key's list, from all the cursors that have a part of it. It returns its room.
func (w *writer) addJoined(cursors []*cursor, listed []uint64) []uint64 {
	key := slices.MinFunc(cursors, func(a, b *cursor) int { return a.Key.Compare(b.Key) }).Key
	for _, c := range cursors {
		for ; !c.ended && c.Key == key; c.advance() {
			if c.Index == ids.Complete {
				listed = listed[:0]
			}
			listed = append(listed, c.Index)
		}
	}
	slices.Sort(listed)
	for _, index := range slices.Compact(listed) {
		w.add(Entry{Key: key, Index: index})
	}
	return listed
}

// A cursor reads a tier's entries in sequence, up to a hash.
type cursor struct {
	pageReader
	last  uint64
	ended bool
	err   error

	job        Job
	tier       *Tier
	part, page uint64 // of the next page
	handle     vfs.File
	buffer     *[stepSize]byte
	ahead      []byte // that page, and others that have been read with it
}

func newCursor(job Job, t *Tier, first, last uint64) *cursor {
	part, place := t.locate(first)
	return &cursor{job: job, tier: t, last: last, part: part, page: t.home(place), buffer: buffers.Get().(*[stepSize]byte)}
}

// seek moves to the first entry from a hash on, and reports whether there is one.
func (c *cursor) seek(hash uint64) bool {
	c.advance()
	for !c.ended && c.Key.Hi < hash {
		c.advance()
	}
	return !c.ended
}

func (c *cursor) advance() {
	for !c.next() {
		if !c.turnPage() {
			c.ended = true
			return
		}
	}
	c.ended = c.Key.Hi > c.last
}

// turnPage reports whether there is another page, and it could be read.
func (c *cursor) turnPage() bool {
	if c.page == c.tier.files[c.part].pages {
		c.closeFile()
		c.part, c.page = c.part+1, 0
	}
	if c.part == uint64(len(c.tier.files)) {
		return false
	}
	f := c.tier.files[c.part]
	if c.handle == nil {
		c.handle, c.err = f.openOn(f.folder.disk.Paced(c.job.Priority))
	}
	if len(c.ahead) == 0 && c.err == nil {
		c.ahead = c.buffer[:min(stepSize, (f.pages-c.page)*pageSize)]
		_, err := c.handle.ReadAt(c.ahead, int64(c.page)*pageSize)
		c.err = f.readError(err)
	}
	if c.err == nil {
		c.err = c.enter(c.tier, f, c.page, (*page)(c.ahead))
		c.ahead, c.page = c.ahead[pageSize:], c.page+1
	}
	return c.err == nil
}

func (c *cursor) closeFile() {
	if c.handle != nil {
		_ = c.handle.Close() // it was only read
	}
	c.handle = nil
}

func (c *cursor) close() {
	c.closeFile()
	buffers.Put(c.buffer)
}
