package trust

import (
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/storage/witness"
)

// A State is how far one replica's files are believed. Only serving makes a disk Proven, or ends Lost.
type State uint8

// The states.
const (
	// Unproven says that the replica joins as a stranger, and counts as intact in a resume.
	Unproven State = iota
	// Unconfirmed says that it has kept its Raft id and seat over a restart. It neither votes nor serves until its peers have
	// confirmed that the seat hasn't gone on elsewhere, which a witness can't show.
	Unconfirmed
	// Proven says that its files hold all that it has told anyone of.
	Proven
	// Lost says that it joins as a stranger under a new tag, and counts as lost in a resume. After a reboot that tag stands for it.
	Lost
)

// A Replica is what a Disk needs of its user.
type Replica interface {
	// SavedLog describes the replica's log, if that is open.
	SavedLog() (_ Log, open bool)
	// History returns that of the log, or an empty one if that is closed.
	History() History
	// RemindersFor returns what the open log knows of a node's logs.
	RemindersFor(cluster.NodeID) []Reminder
	// Distrusted has the replica go on as a stranger.
	Distrusted(Verdict)
}

// A Disk is one replica's part of a Folder. The witness has the only copy of its state, but for the confirmation.
type Disk struct {
	folder  *Folder
	shard   cluster.ShardID
	replica Replica

	confirmed              bool
	unchecked, unwitnessed bool // as in a suspect
	firstOpening           progress
	openedAs               uint64     // the Raft id that the log had saved then
	reminders              []Reminder // see HeedOnceOpen
}

type progress uint8

const (
	ahead progress = iota
	underWay
	over
)

// Folder returns the folder that the disk is part of.
func (d *Disk) Folder() *Folder { return d.folder }

func (d *Disk) witnessed() witness.Record { return d.folder.witness.Shard(cluster.Slot(d.shard)) }

func (d *Disk) setStanding(s witness.Standing) {
	d.folder.witness.SetStanding(cluster.Slot(d.shard), s)
}

// State returns how far the disk is believed.
func (d *Disk) State() State {
	switch standing := d.witnessed().Standing; {
	case standing == witness.Lost:
		return Lost
	case standing != witness.Proven:
		return Unproven
	case d.confirmed:
		return Proven
	}
	return Unconfirmed
}

// Opening says that the replica has begun to open its files. Tried must follow, however that ends.
func (d *Disk) Opening() { d.firstOpening = max(d.firstOpening, underWay) }

// Opened judges the log, if it is open now. With marked, the replica's own folder said that it had lost data.
func (d *Disk) Opened(marked bool) {
	e := Evidence{Recorded: marked}
	if log, open := d.replica.SavedLog(); open {
		e = Evidence{Log: log, Witnessed: d.witnessed(), Recorded: marked || d.folder.record.names(d.shard, Tag(log.ID))}
	}
	d.folder.judge(e, d)
	if d.unchecked {
		d.folder.Heed(d.reminders)
	}
	log, _ := d.replica.SavedLog()
	d.openedAs = log.ID
	d.lookForSuccessor()
}

// lookForSuccessor spares a log that is new or has served, whose observer may just be out of date.
func (d *Disk) lookForSuccessor() {
	for _, r := range d.reminders {
		if log, open := d.replica.SavedLog(); open && d.MayBeOlder() && Tag(log.ID) == Tag(d.openedAs) {
			d.folder.judge(Evidence{Log: log, Observed: r}, d)
		}
	}
}

// MayBeOlder reports that only another node could tell whether the disk has gone back in time.
func (d *Disk) MayBeOlder() bool { return d.unchecked && d.State() == Unproven }

// Tried says that the log has been opened, or can't be for now.
func (d *Disk) Tried() {
	d.firstOpening = over
	d.folder.releaseIfRead()
}

// WhenJudged calls then once the replica may speak to its peers. After a start that takes each of the node's logs to have
// been tried once, since any of them may speak against this folder, or against a peer's.
func (d *Disk) WhenJudged(then func()) {
	d.folder.waiting = append(d.folder.waiting, then)
	d.folder.releaseIfRead()
}

// Confirm ends Unconfirmed.
func (d *Disk) Confirm() { d.confirmed = true }

// Note keeps the witness current.
func (d *Disk) Note(savedID, seq uint64, serving bool) {
	f, standing := d.folder, max(d.witnessed().Standing, witness.Unproven)
	if serving {
		standing, d.confirmed, d.unchecked = witness.Proven, true, false
	}
	f.witness.SetShard(cluster.Slot(d.shard), witness.Record{Standing: standing, RaftID: savedID, Seq: seq})
}

// GiveUpProof makes a disk Unproven, unless it is Lost.
func (d *Disk) GiveUpProof() {
	if d.witnessed().Standing == witness.Proven {
		d.setStanding(witness.Unproven)
	}
}

func (d *Disk) condemn() {
	d.setStanding(witness.Lost)
	d.unchecked = false
	switch log, open := d.replica.SavedLog(); {
	case !open:
		d.folder.record.set(d.shard, anyTag)
	case log.ID == 0: // it will take a new tag anyway
		d.folder.record.drop(d.shard)
	default:
		d.folder.record.set(d.shard, Tag(log.ID))
	}
}

// Remove takes the disk of a replica that has stopped for good out of its folder.
func (d *Disk) Remove() {
	d.folder.disks = slices.DeleteFunc(d.folder.disks, func(other *Disk) bool { return other == d })
	if d.folder.byShard[d.shard] == d {
		delete(d.folder.byShard, d.shard)
	}
	d.Tried()
}
