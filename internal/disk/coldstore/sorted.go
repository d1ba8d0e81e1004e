package coldstore

import "example.com/velocity/internal/event"

const (
	// nearBytes is about how many bytes can be copied for the price of one system call.
	nearBytes    = 4 << 10
	maxReadAhead = 128 << 10
	// hintsPerWait is how many keys are read ahead after one that had to wait for the disk.
	hintsPerWait = 256
)

// A window reads a segment's blocks. While they come close together and ascending, it reads further and further ahead.
type window struct {
	seg       *segment
	data      []byte
	offset    int64 // of data in the file
	lastEnd   int64 // where the block read last ends
	readAhead int
	waited    bool // for the disk
}

// block returns a block's entries, which are valid until the next call.
func (w *window) block(at extent) ([]byte, error) {
	if gap := at.offset - w.lastEnd; gap < 0 || gap > w.reach() {
		w.readAhead = 0
	}
	w.lastEnd = at.end()
	if !w.holds(at) {
		size := min(int64(at.size+w.readAhead), w.seg.size()-at.offset)
		w.readAhead = min(max(2*w.readAhead, nearBytes), maxReadAhead)
		w.data, w.offset = resize(w.data, int(size)), at.offset
		if err := w.fill(); err != nil {
			w.data = w.data[:0]
			return nil, err
		}
	}
	return w.seg.verify(w.data[at.offset-w.offset:at.end()-w.offset], at.offset)
}

func (w *window) fill() error {
	if w.seg.file.ReadCachedAt(w.data, w.offset) == nil {
		return nil
	}
	w.waited = true
	return w.seg.readAt(w.data, w.offset)
}

func (w *window) holds(at extent) bool {
	return at.offset >= w.offset && at.end() <= w.offset+int64(len(w.data))
}

// reach is the longest gap that doesn't end reading ahead. A long dense run forgives a longer one.
func (w *window) reach() int64 { return int64(nearBytes + w.readAhead/8) }

// A SortedReader gets values for ascending keys, sharing reads between neighbours. Other orders are only slower.
// It uses what the cache has, but changes nothing there. It may wait for the disk and is not safe for concurrent use.
type SortedReader struct {
	version *Version
	cursors []cursor
	hints   int // how many more keys Expect acts on
}

// A cursor remembers the place in a segment where the last search ended.
type cursor struct {
	window
	at   extent
	rest []byte // the entries of that block from key on
	key  event.Hash
}

// NewSortedReader returns a reader that is valid until the version is released.
func (v *Version) NewSortedReader() *SortedReader {
	r := &SortedReader{version: v, cursors: make([]cursor, len(v.segments))}
	for i, seg := range v.segments {
		r.cursors[i].seg = seg
	}
	return r
}

// Expect says that a Get of a stored key comes soon. If reads have lately waited for the disk, this one starts now.
func (r *SortedReader) Expect(key event.Hash) {
	if r.hints > 0 {
		r.hints--
		r.version.ReadSoon(key)
	}
}

// Get returns key's value, copied to the start of buf or to a larger slice.
func (r *SortedReader) Get(key event.Hash, buf []byte) (value []byte, found bool, err error) {
	v, d := r.version, digestOf(key)
	if !v.mayHold(d) {
		return buf[:0], false, nil
	}
	if value, found := v.cache.get(v, key, d, buf, false); found {
		return value, true, nil
	}
	if err := v.loadIndexesFor(key, true); err != nil {
		return buf[:0], false, err
	}
	for i, sec := v.router.next(key, d, 0); sec != nil; i, sec = v.router.next(key, d, i+1) {
		c := &r.cursors[i]
		value, found, err := c.find(key, sec.blockFor(key.Hi))
		if c.waited {
			c.waited, r.hints = false, hintsPerWait
		}
		if found || err != nil {
			return append(buf[:0], value...), found, err
		}
	}
	return buf[:0], false, nil
}

func (c *cursor) find(key event.Hash, at extent) (value []byte, found bool, err error) {
	if at != c.at || key.Less(c.key) {
		c.at = extent{}
		if c.rest, err = c.block(at); err != nil {
			return nil, false, err
		}
	}
	var e entry
	rest, ok := e.seek(c.rest, key)
	if !ok {
		return nil, false, c.seg.damaged(at.offset)
	}
	c.at, c.rest, c.key = at, rest, key
	if len(rest) == 0 || e.key != key {
		return nil, false, nil
	}
	return e.value, true, nil
}
