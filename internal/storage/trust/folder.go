package trust

import (
	"log/slog"
	"path/filepath"
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/smallfile"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/storage/witness"
)

// A Folder is a node's data folder. It belongs to the loop.
//
// A replica that acts on a verdict destroys the evidence, so the record is written first. That blocks the loop, but only
// in a node that has lost data.
type Folder struct {
	// NeverCopied is an operator's word that no node ever runs from a second folder. After all of a shard's processes were killed,
	// any majority of them then serves again, where otherwise it takes all or `accept-risk`. It is off because nothing can check it:
	// two folders that were left behind would give low counts. Turn it on where each node has one volume for life.
	// journal/restarted-majority.md has the reasons.
	NeverCopied bool

	witness   *witness.Witness
	logger    *slog.Logger
	record    record
	hindsight hindsight
	disks     []*Disk
	byShard   map[cluster.ShardID]*Disk
	waiting   []func() // for the logs to be read
}

// Open reads a folder's record. It blocks.
func Open(loop host.Loop, files vfs.FS, dir string, w *witness.Witness, logger *slog.Logger) (*Folder, error) {
	f := &Folder{witness: w, logger: logger, record: record{files: files, path: filepath.Join(dir, File)}}
	f.record.saving = smallfile.Value[int]{Host: loop, Logger: logger, What: "which replicas have lost data", Write: f.record.write, OnLoop: true}
	f.byShard = map[cluster.ShardID]*Disk{}
	f.record.reserve()
	if err := f.hindsight.open(loop, files, filepath.Join(dir, resumesFile), logger); err != nil {
		return nil, err
	}
	return f, f.record.load()
}

// Unsaved returns why the record is out of date, or nil.
func (f *Folder) Unsaved() error { return f.record.saving.Err() }

// Add returns the disk of a replica that has yet to open its files.
func (f *Folder) Add(shard cluster.ShardID, r Replica) *Disk {
	d := &Disk{folder: f, shard: shard, replica: r, unchecked: true}
	d.unwitnessed = d.witnessed().Standing == witness.Unknown
	f.disks, f.byShard[shard] = append(f.disks, d), d
	if f.record.namesAll {
		f.record.set(shard, anyTag)
	}
	return d
}

// CheckWAL judges a write-ahead log that was just read, before the witness is told of it. An error says that the verdict
// wouldn't outlast a reboot.
func (f *Folder) CheckWAL(found WAL) (Verdict, error) {
	found.WitnessedStart, found.WitnessedEnd = f.witness.WAL()
	verdict := Judge(Evidence{WAL: found})
	if verdict == Whole {
		return Whole, nil
	}
	err := f.carryOut(verdict, nil)
	f.witness.Distrust(verdict == WALLost)
	return verdict, err
}

// judge is for evidence about one disk's log.
func (f *Folder) judge(e Evidence, named *Disk) {
	if verdict := Judge(e); verdict != Whole {
		_ = f.carryOut(verdict, named) // the record has said so, and keeps trying
	}
}

func (f *Folder) carryOut(v Verdict, named *Disk) error {
	var distrusted []*Disk
	var lost []cluster.ShardID
	for _, d := range f.disks {
		switch {
		case v.condemns(suspect{d == named, d.unchecked, d.unwitnessed}):
			if d.State() != Lost {
				lost = append(lost, d.shard)
			}
			d.condemn()
		case v == Forgetful:
			d.GiveUpProof()
		default:
			continue
		}
		distrusted = append(distrusted, d)
	}
	if lost != nil {
		f.logger.Warn(v.String()+"; catching up from the other replicas", "shards", lost)
	}
	err := f.record.save()
	for _, d := range distrusted {
		d.replica.Distrusted(v)
	}
	return err
}

// RemindersFor returns what the node's open logs know of another node's.
func (f *Folder) RemindersFor(node cluster.NodeID) (reminders []Reminder) {
	for _, d := range f.disks {
		reminders = append(reminders, d.replica.RemindersFor(node)...)
	}
	return reminders
}

// Heed judges the open logs by a peer's reminders.
func (f *Folder) Heed(reminders []Reminder) {
	for _, r := range reminders {
		d := f.byShard[r.Shard]
		if d == nil {
			continue
		}
		if log, open := d.replica.SavedLog(); open {
			f.judge(Evidence{Log: log, State: d.State(), Reminder: r}, d)
		}
	}
}

// HeedOnceOpen is Heed for an observer's words, which won't come again. A log that is closed heeds them when it opens.
func (f *Folder) HeedOnceOpen(words []Word) {
	var reminders []Reminder
	for _, w := range words {
		reminders = append(reminders, w.Reminder)
	}
	f.Heed(reminders)
	for _, d := range f.disks {
		for _, r := range reminders {
			if d.unchecked && r.Shard == d.shard && !slices.Contains(d.reminders, r) {
				d.reminders = append(d.reminders, r)
			}
		}
		d.lookForSuccessor()
	}
}

func (f *Folder) releaseIfRead() {
	if slices.ContainsFunc(f.disks, func(d *Disk) bool { return d.firstOpening == underWay }) {
		return
	}
	waiting := f.waiting
	f.waiting = nil
	for _, then := range waiting {
		then()
	}
}
