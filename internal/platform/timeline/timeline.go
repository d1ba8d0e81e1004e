// Package timeline records when each frame passed each stage, and what else went on meanwhile, so that a slow call can be
// explained. Only a Linux build with the tag timeline does so, into the folder that VELOCITY_TIMELINE names.
// It is off because it takes 40 bytes of disk for each mark. The program testing/tail reads them; see journal/tail.md.
package timeline

import "time"

// A Kind says what a Mark stands for.
type Kind uint8

// A frame's marks have its key as their Subject.
const (
	Sent  Kind = iota + 1 // Took is how long its oldest call had waited, and Size its rows
	Ended                 // in its coordinator
	Accepted
	Counted
	Synced
	Covered
	Answered

	WALWrite   // Size is in bytes
	DiskStep   // Subject is its Operation, and Size its stride
	Yield      // a tied goroutine was long in getting its turn back
	Collection // of garbage; it has just ended

	// Long turns have their thread's CPU time as their Subject, and its page faults as their Size.
	LoopTurn
	WorkerTurn
	JudgeTurn
	SenderTurn
	CallerTurn

	Worked // sums up some turns of any length, and has their kind as its Subject
)

// An Operation is what a job's step does on the disk.
type Operation uint8

// The operations.
const (
	Write Operation = iota
	Read
	Free
	SyncFile
	SyncFolder
	ChangeName
)

// A Mark is one record of a timeline's file.
type Mark struct {
	At      time.Duration // since 1970
	Subject uint64
	Took    time.Duration // until then
	Size    int32
	// A long turn's thread gave up its core, and lost it, so often.
	Slept, Displaced int32
	Kind             Kind
}

// Note adds a mark.
func Note(kind Kind, subject uint64) { NoteSpan(kind, subject, 0, 0) }

// NoteSpan adds a mark for something that has just ended.
func NoteSpan(kind Kind, subject uint64, took time.Duration, size int) {
	if Enabled {
		add(Mark{Kind: kind, Subject: subject, Took: took, Size: int32(size)})
	}
}
