package shard

import (
	"errors"

	"example.com/velocity/internal/disk/shardlog"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/host"
	"example.com/velocity/internal/shard/consensus"
)

// Restore makes a row from the write-ahead log pending again. No entry up to applied holds it. It must precede Start.
func (r *Replica) Restore(flags event.RowFlags, families event.FamilyMask, e *event.Event, applied uint64) {
	if s := (&share{e.Copy, e.Sender, families, flags&event.Home != 0}); r.pending.find(s) == nil {
		r.pending.add(s, e.Bytes(), r.Host.Now())
		r.replayFrom = min(r.replayFrom, applied+1)
	}
}

var errReplayPaused = errors.New("replay waits for memory")

// resumeReplay applies the saved part of the log again, from where the views and the restored rows need it.
func (r *Replica) resumeReplay() {
	if r.replaying {
		return
	}
	r.replaying = true
	files, group, from, through := r.storage, r.opened, r.replayFrom, r.saved
	files.jobs.Go(host.Urgent, func() {
		var err error
		if from <= through {
			err = files.log.Scan(from, through, func(stored shardlog.Entry) error { return r.replayEntry(group, stored) })
		}
		r.Lock()
		defer r.Unlock()
		r.replaying = false
		switch {
		case r.opened != group:
		case err == nil:
			r.join()
		case !errors.Is(err, errReplayPaused):
			r.fail(logFault, err)
		case !r.store.Full():
			r.resumeReplay()
		}
	})
}

func (r *Replica) replayEntry(group *consensus.Group, stored shardlog.Entry) error {
	entry, err := consensus.DecodeEntry(stored)
	if err != nil {
		return err
	}
	r.Lock()
	defer r.Unlock()
	if r.opened != group || r.store != nil && r.store.Full() {
		return errReplayPaused
	}
	r.applyRows(entry)
	r.replayFrom = entry.Index + 1
	if r.opened == group && r.store != nil {
		r.store.Durable(r.applied, r.state.Time)
	}
	return nil
}

// join starts taking part in the shard: as before if the witness proves the disk current, and otherwise as a stranger.
func (r *Replica) join() {
	r.group, r.opened, r.openedAt, r.replayFrom, r.problem = r.opened, nil, r.Host.Now(), noIndex, nil
	r.holdPendingAgain()
	id, seq := r.Witness.Shard(r.witnessSlot())
	r.witnessed = id != 0 && id == r.savedID && seq <= r.log.Seq()
	if !r.witnessed {
		r.knownOld = r.knownOld || id != 0
		r.forgetProof()
		id = r.newRaftID(r.savedID)
	}
	r.id = id
	r.restartGroup(r.state.members())
	r.updateRole()
	if r.witnessed && r.seat == noSeat {
		r.abandon("another replica has taken the seat")
	}
	r.announce()
}

func (r *Replica) restartGroup(members consensus.Members) {
	r.group.Restart(r.id, members)
	r.ordering.term, r.elections.failures, r.elections.nextAt = 0, 0, 0
}

// holdPendingAgain gives newly opened views the rows that are still pending.
func (r *Replica) holdPendingAgain() {
	var e event.Event
	var touches []touch
	r.pending.each(func(row *pendingRow) {
		if r.defs != nil {
			touches = appendTouches(touches[:0], r.defs, row.families, row.decode(&e))
			r.followErasures(touches, &e)
			r.holdTouches(touches)
		}
	})
}
