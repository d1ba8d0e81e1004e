package copying

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica/core"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/replica/files"
	"example.com/velocity/internal/replica/membership"
	"example.com/velocity/internal/storage/shardlog"
	"example.com/velocity/internal/storage/vfs"
)

const (
	// mostGaps of a file are fetched, which are about 64 MiB. A log with more is copied whole.
	mostGaps = 2048
	// nextPeerAfter is how long a peer has to answer.
	nextPeerAfter = 500 * time.Millisecond
)

// A Mender repairs a log's damaged files in place, with those of their entries that it can't read from any peer that can.
// Each opening of the files has a new one.
type Mender struct {
	*core.Core
	member membership.View
	open   *files.Set

	queue   []shardlog.FileError // the first is under way
	busy    bool
	gaps    []uint64 // nil until they are known
	fetched []shardlog.Entry
	turn    int // of the peer that was asked last
	askedAt time.Duration
	movedAt time.Duration // when it last made progress
	failed  bool
}

// NewMender returns one with nothing to mend.
func NewMender(c *core.Core, member membership.View) *Mender {
	return &Mender{Core: c, member: member, open: c.Files}
}

// Take follows a fault of the log.
func (m *Mender) Take(err error) {
	d, inFile := errors.AsType[shardlog.FileError](err)
	if !inFile {
		m.failed = true
	} else if !slices.ContainsFunc(m.queue, d.InSameFile) {
		m.queue, m.movedAt = append(m.queue, d), m.Host.Now()
	}
}

// Mended reports that all the damage which it has taken is gone.
func (m *Mender) Mended() bool { return !m.failed && len(m.queue) == 0 }

// Mends reports that it may yet succeed, given the last time at which its peers may have been away.
func (m *Mender) Mends(awayAt time.Duration) bool {
	return !m.failed && len(m.queue) > 0 && (m.busy || m.Host.Now()-max(m.movedAt, awayAt) < leastPatience)
}

// Tick does whatever is due.
func (m *Mender) Tick() {
	switch {
	case m.failed || m.busy || len(m.queue) == 0:
	case m.gaps == nil:
		m.findGaps()
	case len(m.fetched) == len(m.gaps):
		if m.fetchedAreSafe() {
			m.mend()
		}
	case m.Host.Now()-m.askedAt > nextPeerAfter:
		m.turn++
		m.ask()
	}
}

func (m *Mender) pace() { m.Host.Pace(host.Stream) }

// run leaves a failure to the rebuilding of the whole log.
func (m *Mender) run(work func() error, then func()) {
	m.busy = true
	m.open.Jobs.Run(host.Stream, work, func(err error) {
		m.busy, m.failed = false, m.failed || err != nil
		if err != nil {
			m.Log.Warn("can't mend a damaged file of the log", "error", err)
		} else if m.Files == m.open {
			then()
		}
	})
}

var errManyGaps = errors.New("too many of its entries can't be read")

func (m *Mender) findGaps() {
	d, gaps := m.queue[0], []uint64{}
	m.run(func() error {
		found, few, err := m.open.Log.Archive.Gaps(d, mostGaps, m.pace)
		gaps = append(gaps, found...)
		if err == nil && !few {
			return errManyGaps
		}
		return err
	}, func() { m.gaps, m.movedAt = gaps, m.Host.Now() })
}

func (m *Mender) ask() {
	peers := m.member.Others()
	if len(peers) > 0 {
		m.askedAt = m.Host.Now()
		m.Send(peers[m.turn%len(peers)], wantEntry{head{m.gaps[len(m.fetched)]}})
	}
}

// Receive takes a peer's message, and passes over any that isn't about entries.
func (m *Mender) Receive(from cluster.NodeID, message Message) {
	switch message := message.(type) {
	case wantEntry:
		m.give(from, message.number)
	case givenEntry:
		m.takeEntry(message)
	}
}

func (m *Mender) give(to cluster.NodeID, index uint64) {
	if index > m.Saved {
		return
	}
	var given givenEntry
	m.open.Jobs.Run(host.Stream, func() error {
		return m.open.Log.Read([]uint64{index}, func(e shardlog.Entry) error {
			given.Entry, given.Data = e, bytes.Clone(e.Data)
			return nil
		})
	}, func(err error) {
		if errors.Is(err, vfs.ErrDamaged) {
			m.open.FailNow(files.LogFault, err)
		} else if err == nil && m.Files == m.open {
			given.head, given.tombstones = head{index}, uint64(m.knownTombstones())
			m.Send(to, given)
		}
	})
}

// takeEntry takes none that may have lost an identifier by which this replica has yet to correct its counts.
func (m *Mender) takeEntry(given givenEntry) {
	term, _ := m.open.Log.Term(given.Index)
	if m.busy || len(m.fetched) == len(m.gaps) || given.Index != m.gaps[len(m.fetched)] || given.Term != term || given.tombstones > uint64(m.Amended) {
		return
	}
	m.fetched, m.movedAt = append(m.fetched, given.Entry), m.Host.Now()
	if len(m.fetched) < len(m.gaps) {
		m.ask()
	}
}

// fetchedAreSafe can't go by the givers' word alone, since their entries may have come from a leader that knew of more tombstones.
// So the replica must since have been level with a majority, and have heard of none.
func (m *Mender) fetchedAreSafe() bool {
	if m.Shard == cluster.Control || len(m.fetched) == 0 {
		return true
	}
	return m.member.CompleteAt() >= m.movedAt && !m.member.LacksErasures(m.Host.Now()) && m.knownTombstones() <= m.Amended
}

// knownTombstones counts those that this replica must amend its counts for, now or soon.
func (m *Mender) knownTombstones() int {
	if m.Shard == cluster.Control {
		return 0
	}
	known := m.Node.Map().Erased.Count
	if m.Erasures != nil {
		known = max(known, m.Erasures.Through())
	}
	return known
}

func (m *Mender) mend() {
	d, entries, erasures, done := m.queue[0], slices.Clone(m.fetched), m.open.Amended.Load(), false
	m.run(func() (err error) {
		for i := 0; i < len(entries) && erasures != nil; i++ { // the peer may have yet to sweep them
			if scrubbed := entry.Scrub(erasures, entries[i]); scrubbed != nil {
				entries[i].Data = scrubbed
			}
		}
		done, err = m.open.Log.Archive.Mend(d, entries, m.pace)
		return err
	}, func() {
		m.movedAt = m.Host.Now()
		if done {
			m.Log.Info("mended a damaged file of the log", "entries_from_peers", len(entries))
			m.queue, m.gaps, m.fetched = m.queue[1:], nil, nil
		}
	})
}
