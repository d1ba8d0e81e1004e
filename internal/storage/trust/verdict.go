// Package trust decides how far a node's data folder can be believed.
//
// A folder that was restored from an older copy looks whole, and has valid checksums. If its replicas voted or answered, they
// would deny events that they had acknowledged. So the node compares the folder with what is known elsewhere: by its witness,
// by its peers' reminders, and by its observers.
//
// A folder goes back in time as a whole, so there is one verdict for the node. [Judge] turns [Evidence] into a [Verdict]. The
// [Folder] writes that into its record, and then carries it out on each replica's [Disk], whose [State] says how the replica
// may join its shard.
//
// docs/formats/witness.md has the record's layout.
package trust

import (
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/storage/witness"
)

// TagShift is where a Raft id's tag ends.
const TagShift = 28

// Tag returns what all the Raft ids of one log have in common. A log that has lost data takes a new one.
func Tag(raftID uint64) uint64 { return raftID >> TagShift << TagShift }

// Evidence is what can speak against a folder. A part that is left out says nothing.
type Evidence struct {
	WAL WAL
	// The rest are about one replica.
	Log       Log
	State     State
	Witnessed witness.Record // what the witness last saw of a log that was just opened
	Recorded  bool           // an earlier verdict has condemned that log
	Reminder  Reminder
	Observed  Reminder // what the node last told an observer, before it started
}

// WAL is a write-ahead log that was just read, beside what the witness last saw of it.
type WAL struct {
	Start, End, HoleEnd          uint64
	Forgot                       bool // records that it hadn't synced
	WitnessedStart, WitnessedEnd uint64
}

// A Log is what a replica's shard log has saved.
type Log struct {
	ID          uint64 // in Raft
	Seq         uint64 // the count of synced changes
	Term, Index uint64
	LastTerm    uint64 // that of its last entry
	// Held has the incarnations of the seats that the log gives to its own tag, and zero for the others.
	Held [cluster.MaxSeats]uint64
}

// A Reminder is what a peer knows of the log that holds a seat. Neither Term nor Index ever falls, unless a disk goes back in time.
type Reminder struct {
	Shard   cluster.ShardID          `json:"shard"`
	Holder  uint64                   `json:"holder"` // its Raft id
	Term    uint64                   `json:"term"`
	Index   uint64                   `json:"index"`
	Known   [cluster.MaxSeats]uint64 `json:"known"` // the newest incarnations that the peer knows of
	Promise Promise                  `json:"-"`
}

// A Promise is a node's part in a resume: it has saved a new Raft id, and the resume's term.
type Promise struct{ ID, Term uint64 }

// A Verdict is what evidence shows.
type Verdict uint8

// The verdicts, from the mildest.
const (
	// Whole says that nothing speaks against the folder.
	Whole Verdict = iota
	// Forgetful says that the write-ahead log lacks records that peers may know of, but that no acknowledgement rests on.
	Forgetful
	// LogLost says that one shard log has been replaced, or was condemned before.
	LogLost
	// BehindWitness says that a shard log is older than this machine last saw it.
	BehindWitness
	// BehindPeer says that a shard log is older than a peer has known it.
	BehindPeer
	// WALLost says that the write-ahead log lacks records that it had synced.
	WALLost
)

// Judge returns the gravest verdict that the evidence supports.
func Judge(e Evidence) Verdict {
	w, seen := e.WAL, e.Witnessed
	watched := seen.Standing == witness.Proven || seen.Standing == witness.Unproven
	switch {
	case w.End < w.WitnessedEnd || w.HoleEnd > w.WitnessedStart: // a hole that the witness saw released has been recovered from
		return WALLost
	case e.fallsShort() || e.ranFromACopy() || e.lacksPromise():
		return BehindPeer
	case watched && Tag(e.Log.ID) == Tag(seen.RaftID) && e.Log.Seq < seen.Seq:
		return BehindWitness
	case e.Recorded || e.wasReplaced() || seen.Standing == witness.Proven && e.Log.ID != seen.RaftID:
		return LogLost
	case e.wasSucceeded():
		return LogLost
	case w.Forgot || w.Start > w.WitnessedStart:
		return Forgetful
	}
	return Whole
}

// fallsShort reports that the reminder is about this log, and shows that it was once longer.
// A peer that has missed the log's latest incarnation may speak of a history that an operator has since given up.
func (e *Evidence) fallsShort() bool {
	log, r := &e.Log, &e.Reminder
	for seat, held := range log.Held {
		if r.Known[seat] < held {
			return false
		}
	}
	return Tag(r.Holder) == Tag(log.ID) && (log.Index < r.Index || log.Term < r.Term)
}

// ranFromACopy reports that a restarted replica's seat has gone to a copy of its log that the witness never saw.
func (e *Evidence) ranFromACopy() bool {
	log, r := &e.Log, &e.Reminder
	for seat, held := range log.Held {
		if held != 0 && r.Known[seat] > held {
			return e.State == Unconfirmed && r.Holder != log.ID && Tag(r.Holder) == Tag(log.ID)
		}
	}
	return false
}

// lacksPromise reports that a copy of this log has taken part in a later resume.
func (e *Evidence) lacksPromise() bool {
	p := e.Reminder.Promise
	return Tag(p.ID) == Tag(e.Log.ID) && e.Log.Term < p.Term
}

// wasReplaced reports that another log of this node has taken part in a resume, of which this one has no entry.
// A new log that is catching up has none either, but it has no seat, and its only term is the leader's.
func (e *Evidence) wasReplaced() bool {
	log, p := &e.Log, e.Reminder.Promise
	catchingUp := slices.Max(log.Held[:]) == 0 && (log.Term == 0 || log.Term > p.Term)
	return Tag(p.ID) != Tag(log.ID) && log.LastTerm < p.Term && !catchingUp && (e.State == Unproven || e.State == Unconfirmed)
}

// wasSucceeded reports that another log of this node has held a seat after this one, and got further.
func (e *Evidence) wasSucceeded() bool {
	log, o := &e.Log, &e.Observed
	held := slices.Max(log.Held[:])
	return Tag(o.Holder) != Tag(log.ID) && held != 0 && held < slices.Max(o.Known[:]) && log.Index < o.Index && log.LastTerm <= o.Term
}

// A suspect is what a verdict needs to know of one of the folder's disks.
type suspect struct {
	named       bool // the evidence is about its own log
	unchecked   bool // it has neither served nor been condemned since the node started
	unwitnessed bool // the witness knew nothing of it then
}

// condemns reports whether the verdict makes a disk Lost. One that has served since the start was level with its shard then,
// and one that the witness knew has been compared with that by itself.
func (v Verdict) condemns(s suspect) bool {
	switch v {
	case LogLost:
		return s.named
	case BehindWitness:
		return s.named || s.unchecked && s.unwitnessed
	case BehindPeer:
		return s.named || s.unchecked
	}
	return v == WALLost
}

// String says what was found, for the node's log.
func (v Verdict) String() string {
	return [...]string{
		Whole:         "nothing speaks against the data folder",
		Forgetful:     "the write-ahead log is incomplete",
		LogLost:       "a replica's log has lost data",
		BehindWitness: "a replica's log is older than this node last left it",
		BehindPeer:    "the data folder is older than a peer has known it to be",
		WALLost:       "the data folder is older than this node last left it, or damaged",
	}[v]
}
