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
	"example.com/velocity/internal/storage/space"
	"example.com/velocity/internal/storage/vfs"
)

const (
	// mostGaps of a file are fetched, which are about 64 MiB. A log with more is copied whole.
	mostGaps = 2048
	// nextPeerAfter is how long a peer has to answer.
	nextPeerAfter = 500 * time.Millisecond
	// mendAgainAfter follows an error that may pass. It is below leastPatience.
	mendAgainAfter = 2 * time.Second
	mostRestarts   = 3
)

// A Mender repairs a log's damaged files in place, with those of their entries that it can't read from any peer that can.
// Each opening of the files has a new one.
type Mender struct {
	*core.Core
	member membership.View
	open   *files.Set
	doubt  func()

	queue []shardlog.FileError // the first is under way
	attempt
	restarts int // of the first, for damage beyond its gaps
	busy     bool
	turn     int // of the peer that was asked last
	askedAt  time.Duration
	movedAt  time.Duration // when it last made progress, or waited for its own disk
	retryAt  time.Duration
	failed   bool
}

// An attempt is at one file.
type attempt struct {
	gaps       []uint64 // nil until they are known
	fetched    []shardlog.Entry
	fetchedAt  time.Duration
	tombstones int // the most that a giver knew of
	// Once compared with the file's checksums, the fetched entries may have proved to be the same as the lost ones.
	compared, same bool
}

// NewMender returns one with nothing to mend. doubt has the replica give no values until it has audited its counts.
func NewMender(c *core.Core, member membership.View, doubt func()) *Mender {
	return &Mender{Core: c, member: member, open: c.Files, doubt: doubt}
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
	if err := m.open.Log.TakeDamage(); err != nil {
		m.open.FailNow(files.LogFault, err)
	}
	switch {
	case m.failed || m.busy || len(m.queue) == 0 || m.Host.Now() < m.retryAt:
	case m.gaps == nil:
		m.findGaps()
	case len(m.fetched) == len(m.gaps):
		m.mendIfSafe()
	case m.Host.Now()-m.askedAt > nextPeerAfter:
		m.turn++
		m.ask()
	}
}

func (m *Mender) pace() { m.Host.Pace(host.Stream) }

// run leaves only what no other try would change to the rebuilding of the whole log.
func (m *Mender) run(work func() error, then func()) {
	m.busy = true
	m.open.Jobs.Run(host.Stream, work, func(err error) {
		m.busy, m.movedAt = false, m.Host.Now()
		switch damaged := errors.Is(err, vfs.ErrDamaged); {
		case m.Files != m.open:
		case err == nil:
			then()
		case damaged && m.restarts < mostRestarts:
			m.attempt, m.restarts = attempt{}, m.restarts+1
		case damaged || errors.Is(err, errManyGaps) || errors.Is(err, shardlog.ErrRefused):
			m.failed = true
			m.Log.Warn("can't mend a damaged file of the log", "error", err)
		default:
			m.retryAt = m.movedAt + mendAgainAfter
			m.Log.Warn("can't mend a damaged file of the log yet", "error", err)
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
	}, func() { m.gaps = gaps })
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

func (m *Mender) takeEntry(given givenEntry) {
	term, _ := m.open.Log.Term(given.Index)
	if m.busy || len(m.fetched) == len(m.gaps) || given.Index != m.gaps[len(m.fetched)] || given.Term != term {
		return
	}
	m.fetched, m.tombstones = append(m.fetched, given.Entry), max(m.tombstones, int(given.tombstones))
	m.fetchedAt, m.movedAt = m.Host.Now(), m.Host.Now()
	if len(m.fetched) < len(m.gaps) {
		m.ask()
	}
}

// mendIfSafe allows for entries that have lost an identifier by which this replica has yet to correct its counts.
func (m *Mender) mendIfSafe() {
	d, entries, same := m.queue[0], m.fetched, false
	switch {
	case !m.IsRunning() && m.open.Log.Archive.AwaitsCommit(d): // a replay learns of no commits, so this is no progress
	case !m.compared:
		m.run(func() error {
			same = m.open.Log.Archive.Had(d, entries, m.pace)
			return nil
		}, func() {
			m.compared, m.same = true, same
			m.mendIfSafe()
		})
	case !m.open.Space.Fits(d.Size(), space.Floor):
		m.movedAt = m.Host.Now()
	case m.same || m.Shard == cluster.Control:
		m.mend(false)
	case max(m.tombstones, m.knownTombstones()) > m.Amended, !m.IsRunning(): // in a replay it can't learn of all tombstones
		m.mend(true)
	// The givers' entries may have come from a leader that knew of more tombstones. So the replica must since have been level with a majority.
	case m.member.CompleteAt() >= m.fetchedAt && !m.member.LacksErasures(m.Host.Now()):
		m.mend(false)
	}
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

// mend, with mayHideRows, first puts the counts in doubt, since an amendment may no longer find all that it must take out of them.
func (m *Mender) mend(mayHideRows bool) {
	if mayHideRows {
		m.doubt()
	}
	m.open.Audits.NoteMend(m.Amended)
	d, entries, erasures, done := m.queue[0], slices.Clone(m.fetched), m.open.Amended.Load(), false
	endPromise := m.open.Space.Promise(d.Size())
	m.run(func() (err error) {
		defer endPromise()
		if mayHideRows {
			if err := m.open.MarkDoubt(); err != nil {
				return err
			}
		}
		for i := 0; i < len(entries) && erasures != nil; i++ { // the peer may have yet to sweep them
			if scrubbed := entry.Scrub(erasures, entries[i]); scrubbed != nil {
				entries[i].Data = scrubbed
			}
		}
		done, err = m.open.Log.Archive.Mend(d, entries, m.pace)
		return err
	}, func() {
		if !done {
			return
		}
		m.Log.Info("mended a damaged file of the log", "entries_from_peers", len(entries))
		m.queue, m.attempt, m.restarts = m.queue[1:], attempt{}, 0
		if mayHideRows {
			m.doubt() // an audit may have begun meanwhile
		}
		if m.Mended() && m.HasCounters() {
			m.Counters.LogMended()
		}
	})
}
