package replica

import (
	"errors"
	"slices"
	"time"

	"example.com/velocity/internal/replica/core"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/replica/files"
	"example.com/velocity/internal/replica/inspect"
	"example.com/velocity/internal/storage/shardlog"
	"example.com/velocity/internal/storage/vfs"
)

// A replica rebuilds a damaged log from its peers, or damaged views from its log, and is out of service meanwhile. One that finds
// the damage while it serves goes on until the shard can spare it. Without its views it gives no values, but still stores
// events, and covers the values of a peer.
//
// A damaged file of the log is first mended with its peers' entries. The work that met the damage then goes on, and the replica only opens its files again.
//
// A replay that meets such a file waits for that too, and then begins again.
//
// A log that still opens is never given up sooner, since the rest of it may be the last copy. Replicas that are damaged in different
// entries rebuild another between them: each passes on the lead when it comes to one that it can't read.

// aloneAfter is longer than a peer that is itself mending stays silent.
const aloneAfter = 3 * time.Second

// damage is what a replica has found, and has yet to repair.
type damage struct {
	err      error // nil if there is none
	kind     files.Fault
	foundAt  time.Duration
	applied  uint64        // when it was found
	neededAt time.Duration // when it last couldn't be spared
	inTheWay bool          // it leads, and a member needs what it can't read
	inReplay bool          // the replay of this opening has met it
	// riskAccepted says that an operator has since given up waiting for the absent peers.
	riskAccepted bool
}

func (d *damage) what() string {
	switch d.kind {
	case files.ViewsFault:
		return "run"
	case files.ResidentsFault:
		return "table of resident records"
	default:
		return "log"
	}
}

// failInBackground is fail for work that the shard can go on answering without.
func (l *lifecycle) failInBackground(kind files.Fault, err error) {
	if errors.As(err, new(entry.LogError)) {
		kind = files.LogFault
	}
	c, d := &l.r.core, &l.damage
	inReplay := c.Stage() == core.Replaying && kind == files.LogFault && errors.As(err, new(shardlog.FileError))
	canWait := inReplay || c.IsRunning() && (kind == files.LogFault || kind.OfCounts() && l.r.member.View().Serving())
	if !canWait || !errors.Is(err, vfs.ErrDamaged) {
		l.fail(kind, err)
		return
	}
	if kind.OfCounts() && !l.opener.Repair.DropViews {
		c.Counters.Retire()
		l.planRepair(kind, err)
		l.opener.NoteRepair()
	}
	if kind == files.LogFault {
		l.r.mender.Take(err)
	}
	if d.err == nil || kind == files.LogFault && d.kind != kind {
		*d = damage{err: err, kind: kind, foundAt: c.Host.Now(), applied: c.Applied}
		c.Log.Error("a replica's "+d.what()+" is damaged, and will be rebuilt once the others can serve without it", "error", err)
	}
	d.inReplay = inReplay
}

// awaitsMend reports that damage has stopped the replay.
func (l *lifecycle) awaitsMend() bool { return l.damage.inReplay && l.r.core.Stage() == core.Replaying }

// mendForReplay has the peers mend the damage that stopped a replay. It gives the log up only if a majority is there and can't
// help. Until then, the shard couldn't go on anyway.
func (l *lifecycle) mendForReplay() {
	c, d, now := &l.r.core, &l.damage, l.r.core.Host.Now()
	present := 0
	for _, node := range c.Placement().Nodes() {
		if at := l.heardAt[node]; node != c.Self && at != 0 && now-at < aloneAfter {
			present++
		}
	}
	if seats := c.Placement().Seats; len(seats) > 1 && slices.Contains(seats, c.Self) && present < c.Majority() && !d.riskAccepted {
		d.neededAt = now
	}
	if l.r.mender.Mends(d.neededAt) {
		l.r.mender.Tick()
	} else {
		l.repairDamage()
	}
}

// hindersWork reports damage that long reads would meet.
func (l *lifecycle) hindersWork() bool {
	return l.damage.err != nil && (l.opener.Repair.DropViews || !l.r.mender.Mended())
}

// cannotSend is called when the leader can't read the old entries that a member needs.
func (l *lifecycle) cannotSend(err error) {
	l.failInBackground(files.LogFault, err)
	l.damage.inTheWay = l.damage.err != nil
}

// reviewDamage starts the repair once that costs no answer. That of the views also starts once waiting no longer saves any.
func (l *lifecycle) reviewDamage() {
	c, d := &l.r.core, &l.damage
	if l.awaitsMend() {
		l.mendForReplay()
	}
	if d.err == nil || !c.IsRunning() {
		return
	}
	member := l.r.member.View()
	spared := member.CanBeSpared(d.foundAt, d.applied)
	d.inTheWay = d.inTheWay && c.Raft.Leading()
	l.r.member.YieldLead(spared || d.inTheWay)
	onlyViews := d.kind.OfCounts() || l.opener.Repair.DropViews && l.r.mender.Mended()
	inVain := onlyViews && (!member.Serving() || !member.HasSoundPeer())
	if !spared {
		d.neededAt = c.Host.Now()
	}
	mends := d.kind == files.LogFault && l.r.mender.Mends(d.neededAt)
	if inVain || spared && !mends && !c.Raft.Leading() {
		l.repairDamage()
	}
}

// awaitsRepair is false while a bare majority stores and none of it is sound, since callers then have nowhere else to go.
func (l *lifecycle) awaitsRepair() bool {
	if l.damage.err == nil {
		return false
	}
	member := l.r.member.View()
	return member.HasSoundPeer() || member.OthersTakeWrites()
}

// CheckSound turns a long read away from a replica that knows of damage, if a sound one can take it.
func (r *Replica) CheckSound() error {
	if r.lifecycle.damage.err != nil && r.member.View().HasSoundPeer() {
		return inspect.ErrNotServing
	}
	return nil
}

func (l *lifecycle) repairDamage() {
	d := l.damage
	l.damage = damage{}
	if d.kind == files.LogFault && l.r.mender.Mended() {
		l.fail(files.PassingFault, nil)
	} else {
		l.fail(d.kind, d.err)
	}
}

// reviewClosing forgets the damage that a repair which is planned anyway will mend. That of the views always is.
func (l *lifecycle) reviewClosing() {
	l.damage.inReplay, l.damage.riskAccepted = false, false
	if l.damage.kind.OfCounts() || l.opener.Repair.SetLogAside {
		l.damage = damage{}
	}
}
