package shard

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/counts"
	"example.com/velocity/internal/disk/vfs"
	"example.com/velocity/internal/host"
)

// Now and then the leader logs a comparison. Each replica recomputes to exactly that entry, and sends the others a digest
// of its batch view. One that a majority agrees against leaves service, and rebuilds its views from its log. If there is no
// majority either way, each answers nothing until it has audited itself, and been repaired if that finds a difference.
// A replica that is behind, busy or sweeping sits the round out, and so does one whose message is lost.

const (
	// recomputesPerComparison sets the usual time between rounds.
	recomputesPerComparison = 20
	// restPerDigest stretches that time on a large shard, to keep digests to a small share of a core.
	restPerDigest = 200
)

var (
	errOddViews = fmt.Errorf("%w: the buckets differ from those that a majority agrees on", vfs.ErrDamaged)
	errOddLog   = fmt.Errorf("%w, even when rebuilt from the log", errOddViews)
)

// Comparisons counts what came of the rounds since the process started.
type Comparisons struct {
	Rounds      int64 `json:"rounds"`      // in which it had a peer's digest
	Differences int64 `json:"differences"` // rounds in which a peer's differed and no majority agreed with its own
	Repairs     int64 `json:"repairs"`
}

// A digestReport is a replica's digest of its batch view at an entry.
type digestReport struct{ index, digest uint64 }

func (m digestReport) Append(dst []byte) []byte {
	return appendMessage(dst, digestKind, m.index, m.digest)
}

func (m digestReport) receive(r *Replica, from cluster.NodeID) {
	for seat := range r.state.Seats {
		if r.state.servedBy(seat, from) {
			r.comparing.reports[seat] = m
		}
	}
}

type comparing struct {
	Comparisons
	dueAt   time.Duration // of the next round, should this replica lead
	took    time.Duration // by its last digest
	own     digestReport  // until it has been judged
	judgeBy time.Duration
	reports [cluster.MaxSeats]digestReport

	digesting, auditing bool
	suspect             bool // its views may be wrong, so it answers nothing
	rebuilding          bool // for being the odd one out
	rebuilt             bool // its views were, and no majority has agreed with it since
}

func (r *Replica) comparisonPeriod() time.Duration {
	return max(recomputesPerComparison*r.RecomputeEvery, restPerDigest*r.comparing.took)
}

func (r *Replica) compareIfDue() {
	c, now := &r.comparing, r.Host.Now()
	if r.store == nil || r.defs == nil || !r.serving {
		return
	}
	if c.rebuilding && r.peers.caughtUp {
		c.rebuilding = false
		c.Repairs++
	}
	if now >= c.dueAt {
		if agreed := r.agreedTime(); c.dueAt != 0 && agreed != 0 && r.group.Leading() {
			r.group.Propose(encodeEntry(comparisonEntry, uint64(agreed)))
		}
		period := r.comparisonPeriod()
		c.dueAt = now + period/2 + r.jitter(period)
	}
	if c.own.index != 0 {
		r.judgeDigests(now)
	}
	if c.suspect && !c.auditing && !r.unswept() {
		c.auditing = r.startCheckup()
	}
}

func (r *Replica) applyComparison(index uint64, body *codec.Reader) {
	c, asOf := &r.comparing, int64(body.Uvarint())
	if r.store == nil || !r.serving || r.unswept() || c.digesting || r.store.Position() != index {
		return
	}
	c.digesting = true
	files, defs, erasures := r.storage, r.defs, r.erasures
	r.store.Recompute(func(err error) {
		c.digesting = err == nil && files.store.Stats().Batch == index && r.defs == defs
		if !c.digesting {
			return
		}
		digest := files.store.PinDigest(asOf)
		files.jobs.Go(host.Batch, func() {
			began := r.Host.Now()
			sum, err := digest()
			r.Lock()
			defer r.Unlock()
			c.digesting, c.took = false, r.Host.Now()-began
			switch {
			case r.storage != files || r.erasures != erasures || errors.Is(err, counts.ErrExpired):
			case err != nil:
				r.fail(viewsFault, err)
			default:
				r.shareDigest(digestReport{index, sum})
			}
		})
	})
}

func (r *Replica) shareDigest(own digestReport) {
	r.comparing.own, r.comparing.judgeBy = own, r.Host.Now()+r.comparisonPeriod()/4
	for _, node := range r.involved() {
		r.send(node, own)
	}
}

// judgeDigests waits until a majority agrees, every seat has reported, or the time is up.
func (r *Replica) judgeDigests(now time.Duration) {
	c := &r.comparing
	agreeing, differing := 1, 0
	for _, report := range c.reports {
		if report == c.own {
			agreeing++
		} else if report.index == c.own.index {
			differing++
		}
	}
	if agreeing < r.majority() && agreeing+differing < r.seats() && now < c.judgeBy {
		return
	}
	if agreeing+differing > 1 {
		c.Rounds++
	}
	index := c.own.index
	c.own = digestReport{}
	if agreeing >= r.majority() {
		c.rebuilt = false
	} else if differing > 0 {
		c.Differences++
		r.distrustViews(index)
	}
}

// distrustViews follows a round in which no majority agreed with this replica, and some peer didn't.
func (r *Replica) distrustViews(index uint64) {
	c := &r.comparing
	outvoted := slices.ContainsFunc(c.reports[:], func(report digestReport) bool {
		others := slices.DeleteFunc(slices.Clone(c.reports[:]), func(other digestReport) bool { return other != report })
		return report.index == index && len(others) >= r.majority()
	})
	if !outvoted {
		r.Log.Error("a replica's buckets differ from another's, so it answers nothing until it has recounted its log", "position", index)
		c.suspect = true
		return
	}
	if c.rebuilt {
		r.fail(logFault, errOddLog)
	} else {
		r.fail(viewsFault, errOddViews)
	}
	c.rebuilding, c.rebuilt, c.suspect = true, !c.rebuilt, false
}

// startCheckup audits the batch view, and repairs it if it differs from the log. It is tried again until it succeeds.
func (r *Replica) startCheckup() (started bool) {
	c, store, asOf := &r.comparing, r.store, r.state.Time
	var audit counts.AuditResult
	var expired bool
	return r.startLongJob(viewsFault, func() (err error) {
		if audit, err = store.Audit(asOf, counts.OpenBucketsToo); err == nil && audit.Differences > 0 {
			return store.Repair()
		}
		if expired = errors.Is(err, counts.ErrExpired); expired {
			return nil
		}
		return err
	}, func(ok bool) {
		c.auditing, c.suspect = false, c.suspect && (!ok || expired)
		if ok && audit.Differences > 0 {
			c.Repairs++
			r.Log.Error("a replica's buckets differed from its log, and were rebuilt from it",
				"buckets", audit.Differences, "samples", audit.Samples)
		}
	})
}
