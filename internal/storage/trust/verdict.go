// Package trust decides how far a node's data folder can be believed.
//
// A folder goes back in time as a whole, so there is one verdict for the node. Judge turns Evidence into a Verdict, and the
// Folder carries that out on each replica's Disk, once it has written it into its record. docs/formats/witness.md has the record's layout.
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
	WAL   WAL
	Homes Homes
	// The rest are about one replica.
	Log       Log
	State     State
	Witnessed witness.Record // what the witness last saw of a log that was just opened
	Recorded  bool           // an earlier verdict has condemned that log
	Reminder  Reminder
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
	// Held has the incarnations of the seats that the log gives to its own tag, and zero for the others.
	Held [cluster.MaxSeats]uint64
}

// A Reminder is what a peer knows of the log that holds a seat. Neither Term nor Index ever falls, unless a disk goes back in time.
type Reminder struct {
	Shard       cluster.ShardID
	Holder      uint64 // its Raft id
	Term, Index uint64
	Known       [cluster.MaxSeats]uint64 // the newest incarnations that the peer knows of
	// Stranger is a later Raft id of the holder's log, if the peer has heard one and may have let the shard resume with it.
	Stranger uint64
	Move     Move
	// Replaced is a log that the peer has let the shard resume without, beside another of the same node.
	Replaced Tenure
}

// A Tenure is a log's time in a seat.
type Tenure struct {
	Log         uint64 // its tag
	Incarnation uint64
}

// A Move is the latest home that a peer has saved for a log.
type Move struct {
	Tenure
	To Home
}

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
	case e.fallsShort() || e.ranFromACopy() || e.leftBehind():
		return BehindPeer
	case watched && Tag(e.Log.ID) == Tag(seen.RaftID) && e.Log.Seq < seen.Seq:
		return BehindWitness
	case e.Recorded || seen.Standing == witness.Proven && e.Log.ID != seen.RaftID:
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

// ranFromACopy reports that a restarted replica's seat has gone, or may have, to a copy of its log that the witness never saw.
func (e *Evidence) ranFromACopy() bool {
	log, r := &e.Log, &e.Reminder
	isCopy := func(id uint64) bool { return e.State == Unconfirmed && id != log.ID && Tag(id) == Tag(log.ID) }
	for seat, held := range log.Held {
		if held != 0 && r.Known[seat] > held {
			return isCopy(r.Holder)
		}
	}
	return r.Holder == log.ID && isCopy(r.Stranger)
}

// leftBehind reports that the node has gone on from another log, or in a home that this folder never had.
func (e *Evidence) leftBehind() bool {
	r := &e.Reminder
	return e.Log.isIn(r.Replaced) || r.Move.To != 0 && e.Log.isIn(r.Move.Tenure) && !slices.Contains(e.Homes, r.Move.To)
}

// isIn is false once the log has had a seat again. It has then made up for what it lacked, or an operator has given that up.
func (l *Log) isIn(t Tenure) bool {
	return t.Log != 0 && t.Log == Tag(l.ID) && slices.Max(l.Held[:]) <= t.Incarnation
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
