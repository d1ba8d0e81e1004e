package door

import (
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/transport/wire"
)

// A Mode says when a node's doors are open.
type Mode string

// The modes. The zero value is Auto.
const (
	Auto Mode = "auto"
	// Always is for tests. It gains nothing while a shard has few senders, and costs each call a hop. See journal/doors.md.
	Always Mode = "always"
	// Never is for measuring what doors gain.
	Never Mode = "never"
)

const (
	// A door opens once so many requests a second bring its shard thin frames, and shuts below the second rate.
	// The three gateways of a small cluster send 15,000 at most, and three doors make no more than that.
	opensAt, shutsAt = 20_000, 16_000
	// Where all shards are on the same nodes, only requests of up to loneRows count. A few busy clients may send more requests than
	// opensAt, but those have three rows or more, and a door would have little to join them with.
	loneRows = 2
	// memory is how long a request counts.
	memory = 250 * time.Millisecond
)

// A meter follows how many requests a shard gets, or would get without doors.
type meter struct {
	shard     cluster.ShardID
	requests  int // since sampledAt
	sampledAt time.Duration
	rate      float64
	open      bool

	rows       int  // in the request that is being read
	passes     bool // some of those are for the door
	unreported int  // requests that only this node has seen, and has yet to tell its peers of
}

func (d *Door) meterOf(shard cluster.ShardID) *meter {
	for _, m := range d.meters {
		if m.shard == shard {
			return m
		}
	}
	d.meters = append(d.meters, &meter{shard: shard, sampledAt: d.config.Host.Now()})
	return d.meters[len(d.meters)-1]
}

// NoteFrame takes a coordinator's frame for one of the node's replicas. EndRequest must follow the last of its request.
func (d *Door) NoteFrame(shard cluster.ShardID, rows int, passes bool) {
	m := d.meterOf(shard)
	if m.rows == 0 {
		d.noted = append(d.noted, m)
	}
	m.rows, m.passes = m.rows+rows, m.passes || passes
}

// EndRequest counts the request for each shard that it had few rows for.
func (d *Door) EndRequest() {
	mostRows := loneRows
	if d.config.Map().Divided() {
		mostRows = wire.ThinRows
	}
	for _, m := range d.noted {
		if m.rows <= mostRows {
			if m.requests++; m.passes {
				m.unreported++
			}
		}
		m.rows, m.passes = 0, false
	}
	d.noted = d.noted[:0]
}

// NoteRequests counts the requests for a shard that have come to a peer's door.
func (d *Door) NoteRequests(shard cluster.ShardID, requests int) {
	d.meterOf(shard).requests += requests
}

func (d *Door) takeUnreported(shard cluster.ShardID) (requests int) {
	m := d.meterOf(shard)
	requests, m.unreported = m.unreported, 0
	return requests
}

// Tick opens and shuts the doors. Only a node whose replica serves is worth sending to.
func (d *Door) Tick(serves func(cluster.ShardID) bool) {
	now, layout := d.config.Host.Now(), d.config.Map()
	d.meters = slices.DeleteFunc(d.meters, func(m *meter) bool { return layout.Shard(m.shard) == nil })
	for _, m := range d.meters {
		m.sample(now)
		needed := m.rate > opensAt || m.open && m.rate > shutsAt
		m.open = (needed && d.config.Mode != Never || d.config.Mode == Always) && serves(m.shard)
	}
}

func (m *meter) sample(now time.Duration) {
	if span := now - m.sampledAt; span > 0 {
		m.rate += min(float64(span)/float64(memory), 1) * (float64(m.requests)/span.Seconds() - m.rate)
		m.requests, m.sampledAt = 0, now
	}
}

// Advise tells a coordinator whether a shard's door is open, if it doesn't know. One that has used the door takes it to be.
func (d *Door) Advise(to *Origin, shard cluster.ShardID, hasUsed bool) {
	open := slices.ContainsFunc(d.meters, func(m *meter) bool { return m.shard == shard && m.open })
	i := slices.IndexFunc(to.told, func(s wire.DoorState) bool { return s.Shard == shard })
	switch state := (wire.DoorState{Shard: shard, Open: open}); {
	case i >= 0 && to.told[i] == state, i < 0 && !open && !hasUsed:
		return
	case i >= 0:
		to.told[i] = state
	case d.config.Map().Shard(shard) != nil:
		to.told = append(to.told, state)
	}
	d.message = wire.DoorState{Shard: shard, Open: open}.Append(d.message[:0])
	to.Send(d.message)
}
