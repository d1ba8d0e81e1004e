package backtest

import (
	"cmp"
	"context"
	"crypto/cipher"
	"errors"
	"io"
	"slices"
	"sync/atomic"
)

const (
	// mergeBytes are shared by the buffers of the runs, of which none has less than a page.
	mergeBytes, leastBuffer, mostBuffer = 8 << 20, 4 << 10, 64 << 10
	itemsPerReport                      = 1 << 12
)

// A merger reads parts of a sorter whose inlets have all been flushed. It is for one goroutine.
type merger struct {
	sorter   *sorter
	progress *atomic.Int64 // counts items
	cursors  []cursor      // by run
	heap     []next
}

// A cursor reads one part of a run.
type cursor struct {
	in     io.Reader
	room   []byte
	unread []byte // in room; it starts with the item that comes next
}

// fill has so many bytes unread, unless the part ends first.
func (c *cursor) fill(size int) error {
	if size > len(c.room) {
		c.room = make([]byte, size)
	}
	kept := copy(c.room, c.unread)
	n, err := io.ReadAtLeast(c.in, c.room[kept:], size-kept)
	c.unread = c.room[:kept+n]
	return err
}

type next struct {
	order
	cursor *cursor
}

// advance reads a run's next item.
func (n *next) advance() (found bool, _ error) {
	c := n.cursor
	if len(c.unread) < headSize {
		if err := c.fill(headSize); len(c.unread) == 0 && errors.Is(err, io.EOF) {
			return false, nil
		} else if err != nil {
			return false, diskError(err)
		}
	}
	if size := sizeOf(c.unread); len(c.unread) < size {
		if err := c.fill(size); err != nil {
			return false, diskError(err)
		}
	}
	n.order = orderOf(c.unread)
	return true, nil
}

func (m *merger) start(part int) error {
	s := m.sorter
	for len(m.cursors) < len(s.runs) {
		m.cursors = append(m.cursors, cursor{room: make([]byte, min(max(mergeBytes/len(s.runs), leastBuffer), mostBuffer))})
	}
	for i, r := range s.runs {
		if r[part] == r[part+1] {
			continue
		}
		n := next{cursor: &m.cursors[i]}
		n.cursor.in = cipher.StreamReader{S: s.stream(r[part]), R: io.NewSectionReader(s.file, r[part], r[part+1]-r[part])}
		if found, err := n.advance(); !found {
			return errors.Join(err, io.ErrUnexpectedEOF)
		}
		m.heap = append(m.heap, n)
	}
	slices.SortFunc(m.heap, func(a, b next) int { return a.compare(&b.order) })
	return nil
}

// each visits a part's items in order. A body is valid during its visit.
func (m *merger) each(ctx context.Context, part int, visit func(order, []byte) error) error {
	var items int64
	err := m.start(part)
	for err == nil && len(m.heap) > 0 {
		first := m.heap[0]
		c, size := first.cursor, sizeOf(first.cursor.unread)
		if err := visit(first.order, c.unread[headSize:size:size]); err != nil {
			return err
		}
		c.unread = c.unread[size:]
		var found bool
		if found, err = first.advance(); !found {
			first, m.heap = m.heap[len(m.heap)-1], m.heap[:len(m.heap)-1]
		}
		m.replaceFirst(&first)
		items++
		if items == itemsPerReport && err == nil {
			m.progress.Add(items)
			items, err = 0, ctx.Err()
		}
	}
	m.progress.Add(items)
	return cmp.Or(err, ctx.Err())
}

// eachAhead is each with the merging on another goroutine. A stage that can expect items is shown each batch beforehand.
func (m *merger) eachAhead(ctx context.Context, part int, s stage) (err error) {
	const ahead = 16 // batches
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mergeErr error
	merged := make(chan []byte, ahead)
	go func() {
		defer close(merged)
		var rooms [ahead + 2][]byte // one more is being visited, and one filled
		turn := 0
		mergeErr = m.each(ctx, part, func(o order, body []byte) error {
			rooms[turn] = appendItem(rooms[turn], o, body)
			if len(rooms[turn]) >= mostBuffer {
				merged <- rooms[turn]
				turn = (turn + 1) % len(rooms)
				rooms[turn] = rooms[turn][:0]
			}
			return nil
		})
		merged <- rooms[turn]
	}()
	planner, plans := s.(interface{ expect(order, []byte) })
	for items := range merged {
		for later := items; plans && len(later) > 0; later = later[sizeOf(later):] {
			planner.expect(orderOf(later), later[headSize:sizeOf(later)])
		}
		for len(items) > 0 && err == nil {
			size := sizeOf(items)
			err, items = s.take(orderOf(items), items[headSize:size:size]), items[size:]
		}
		if err != nil {
			cancel()
		}
	}
	return cmp.Or(err, mergeErr)
}

func (m *merger) replaceFirst(n *next) {
	heap, at := m.heap, 0
	for child := 1; child < len(heap); at, child = child, 2*child+1 {
		if child+1 < len(heap) && heap[child+1].before(&heap[child].order) {
			child++
		}
		if !heap[child].before(&n.order) {
			break
		}
		heap[at] = heap[child]
	}
	if len(heap) > 0 {
		heap[at] = *n
	}
}

// before is compare in a form that is inlined.
func (o *order) before(other *order) bool {
	if o.group != other.group {
		return o.group.Less(other.group)
	}
	return o.arrived < other.arrived || o.arrived == other.arrived && o.place < other.place
}
