package node

import (
	"errors"
	"path/filepath"
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/node/maps"
	"example.com/velocity/internal/node/writelog"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/replica/files"
	"example.com/velocity/internal/storage/owner"
)

// A kept log is deleted only once its events are known to be on a majority. Its node
//
//  1. has each shard that should have them take an empty offer. One that does is whole, but for the losses in its leader's map;
//  2. gives the map any of the log's tombstones, fields and event types that it has lost, and a loss for events that no gap flags;
//  3. imports what was logged since the earliest of those losses that the log has missed, or all if it has diverged, as far as the shards lack it;
//  4. deletes the log, file by file as it goes, so that it needs little room for what it imports.
//
// Before and between those steps, a node that is short of room deletes the files whose entries its own replica has again.
//
// It starts again after any failure, or if another risk is accepted meanwhile. Shards take erased identifiers out of an import,
// so an erasure need only wait for this.

const handBackEvery = time.Second

var errStartAgain = errors.New("the cluster has changed meanwhile")

// handBacks has one for each of the node's kept logs that is under way.
type handBacks struct {
	underWay map[string]bool
	warnedOf map[string]string
}

func (n *Node) handBackKeptLogs() {
	all := &n.handBacks
	if all.underWay == nil {
		*all = handBacks{map[string]bool{}, map[string]string{}}
	}
	for _, path := range n.kept.Paths() {
		if !all.underWay[path] && !n.Map().Provisional() {
			all.underWay[path] = true
			(&handBack{node: n, path: path, shard: files.ShardOfKept(path)}).begin()
		}
	}
}

// A handBack is one try at those steps.
type handBack struct {
	node    *Node
	path    string
	shard   cluster.ShardID
	risks   cluster.Risks
	remains *replica.Remains
	// diverged says that no loss in the map dates the log's, as after a resume from older copies.
	diverged bool
	// probed follows the first step, once the shards have answered. It waits while a job has the log.
	probed func()
	idle   bool
}

func (b *handBack) begin() {
	n := b.node
	if b.shard == cluster.Control { // its maps are for an operator
		b.end(nil)
		return
	}
	asked := b.heirs()
	waiting, allTaken, newestMap := len(asked), true, uint64(0)
	definitions := n.Map().Features.Version
	wanted := func() bool { return !n.closed && n.Map().Features.Version == definitions }
	for _, id := range asked {
		n.importer.Probe(id, definitions, wanted, func(taken bool, mapVersion uint64) {
			allTaken, newestMap = allTaken && taken, max(newestMap, mapVersion)
			if waiting--; waiting > 0 {
				return
			}
			b.probed = func() { b.end(errStartAgain) }
			if allTaken && newestMap <= n.Map().Version && slices.Equal(asked, b.heirs()) {
				b.probed = func() { b.inJob(b.readNote, b.open) }
			}
			if b.idle {
				b.probed()
			}
		})
	}
	var overlap *replica.Overlap
	n.config.Host.Go(host.Stream, func() {
		if opened, err := replica.OpenOverlap(b.path, n.disk.For, n.config.Hasher); err == nil { // a later step meets any error again
			overlap = opened
		}
		n.config.Host.After(0, func() { b.makeRoomUntilProbed(overlap) })
	})
}

// makeRoomUntilProbed keeps up with the node's replica, which the shard may need before it can answer.
func (b *handBack) makeRoomUntilProbed(overlap *replica.Overlap) {
	b.makeRoom(overlap, func(error) { // the next turn tries again
		if b.probed != nil {
			b.probed()
			return
		}
		b.idle = true
		b.node.config.Host.After(replica.TickEvery, func() {
			if b.probed == nil && !b.node.closed {
				b.idle = false
				b.makeRoomUntilProbed(overlap)
			}
		})
	})
}

func (b *handBack) makeRoom(overlap *replica.Overlap, done func(error)) {
	if r := b.node.Replica(b.shard); r != nil && overlap != nil {
		r.RemoveOverlap(overlap, done)
	} else {
		done(nil)
	}
}

// heirs returns the shards that should have the log's events.
func (b *handBack) heirs() (ids []cluster.ShardID) {
	m := b.node.Map()
	for _, s := range m.Shards {
		if s.ID == b.shard {
			return []cluster.ShardID{s.ID}
		}
		ids = append(ids, s.ID)
	}
	return ids
}

// readNote first checks whose log it is, since a salvaged folder can be started in any cluster.
func (b *handBack) readNote() (err error) {
	if err := owner.CheckCluster(b.node.config.FS, b.path, b.node.Map()); err != nil {
		return err
	}
	b.diverged, err = b.node.kept.HasDiverged(b.path)
	return err
}

func (b *handBack) open() {
	n, m := b.node, b.node.Map()
	b.risks = m.Risks()
	if b.risks == (cluster.Risks{}) && b.shard <= m.LastShard && !b.diverged {
		b.goOn(0)
		return
	}
	if n.maps.Saved().LatestFeatures().LastReissue() != m.LatestFeatures().LastReissue() { // that saves the undone definitions
		b.end(errStartAgain)
		return
	}
	var first uint64
	var unflagged *cluster.Account
	b.inJob(func() (err error) {
		if err := b.openRemains(); err != nil {
			return err
		}
		if m.Upcoming != nil {
			return errStartAgain
		}
		since := m.LacksSince(b.shard, b.remains.LastDefs())
		if b.remains.Diverged = b.diverged; b.diverged {
			since = cluster.Unproven
		}
		if since == region.Whole {
			first = b.remains.UnloggedIfAtRisk(m.Features)
			return nil
		}
		first = b.remains.FirstFrom(since - entry.ExpirySlack)
		if b.diverged || b.remains.LastDefs() != nil { // or else it may be a log of the present history, which is only damaged
			unflagged, err = lossBeyondGaps(m, b.shard, b.remains, since)
		}
		return err
	}, func() {
		lost := cluster.ChangeRequest{Tombstones: b.remains.Tombstones.Without(n.Map().Tombstones)}
		mayDeclare := m.Coverage.Standby == nil // a standby has its source's names
		for _, names := range b.remains.Names() {
			if first != 0 && mayDeclare && m.Features.Lacking(names) != nil {
				lost.Names = names
			}
		}
		if unflagged != nil {
			lost.Account, lost.Version = unflagged, m.Features.Version
			lost.ID = cluster.RequestID(b.shard, uint64(lost.Version), uint64(n.config.ID)<<48)
		}
		if lost.Tombstones != nil || lost.Names != nil || lost.Account != nil {
			shardHost{n}.RequestChange(lost)
			b.end(errStartAgain)
			return
		}
		b.goOn(first)
	})
}

// openRemains also reads any write-ahead log that an operator has copied with the log, as release 0.5's runbook said. It blocks.
func (b *handBack) openRemains() error {
	n := b.node
	writes, damaged, err := writelog.Read(n.disk.For(host.Stream), filepath.Join(b.path, walFolder), n.Map())
	if err != nil {
		return err
	}
	if b.remains, err = replica.OpenRemains(b.path, n.disk.For, n.config.Hasher); err != nil {
		return err
	}
	if b.remains.AddUnlogged(files.RowsAfter(writes[b.shard], nil)); damaged {
		b.remains.Damaged++
	}
	undone, err := maps.Undone(n.disk.For(host.Stream), n.config.Dir)
	b.remains.FindLater(undone, n.Map().Features)
	return err
}

// goOn follows the cluster's having all the entries before an index, or with zero all.
func (b *handBack) goOn(from uint64) {
	n, m := b.node, b.node.Map()
	switch {
	case m.Risks() != b.risks:
		b.end(errStartAgain)
		return
	case from == 0:
		b.inJob(func() error { return n.kept.Remove(b.path) }, b.removed)
		return
	}
	split, memory := n.importer.NewSplit(), n.memoryShare()
	b.inJob(func() (err error) {
		if err := b.remains.Remove(from); err != nil {
			return err
		}
		from, err = b.remains.Read(from, memory, m.Features, func(_ uint64, logged int64, row *event.Row) error {
			return split.AddLogged(row, logged)
		})
		n.config.Host.Pace(host.Stream)
		return err
	}, func() { // also on a nearly full disk, since nothing else frees it
		n.importer.DeliverLacking(split, b.unlessFailed(func() { b.skipOverlap(from) }))
	})
}

// skipOverlap is goOn after making room.
func (b *handBack) skipOverlap(from uint64) {
	overlap := b.remains.Overlap
	b.makeRoom(overlap, b.unlessFailed(func() {
		if from != 0 {
			from = max(from, overlap.Shared())
		}
		b.goOn(from)
	}))
}

func (b *handBack) inJob(work func() error, then func()) {
	h, done := b.node.config.Host, b.unlessFailed(then)
	h.Go(host.Stream, func() {
		err := work()
		h.After(0, func() { done(err) })
	})
}

func (b *handBack) unlessFailed(then func()) func(error) {
	return func(err error) {
		if err != nil || b.node.closed {
			b.end(err)
		} else {
			then()
		}
	}
}

func (b *handBack) removed() {
	log := b.node.config.Log
	if b.remains != nil && b.remains.Damaged > 0 {
		log.Warn("some entries of a kept log were damaged, so their events may be lost", "folder", b.path, "entries", b.remains.Damaged)
	}
	log.Info("removed a kept log, whose events the cluster has", "folder", b.path)
	b.end(nil)
}

// end lets the next try begin after a while, unless the log is gone by then. An operator may have removed it.
func (b *handBack) end(err error) {
	n, h, all := b.node, b.node.config.Host, &b.node.handBacks
	if n.closed {
		return
	}
	if err != nil && !errors.Is(err, errStartAgain) && all.warnedOf[b.path] != err.Error() {
		all.warnedOf[b.path] = err.Error()
		n.config.Log.Warn("can't hand back or remove a kept log, and will try again", "folder", b.path, "error", err)
	}
	h.Go(host.Stream, func() {
		_ = n.kept.Load() // the next try meets any lasting error
		h.After(handBackEvery, func() { delete(all.underWay, b.path) })
	})
}
