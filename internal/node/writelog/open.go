package writelog

import (
	"errors"
	"slices"
	"syscall"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/storage/owner"
	"example.com/velocity/internal/storage/space"
	"example.com/velocity/internal/storage/trust"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/storage/wal"
)

// An opening is a log that has just been read.
type opening struct {
	log     *wal.Log
	found   wal.Recovery
	records []storedRecord // unless the replicas have them already
}

type storedRecord struct {
	version int
	data    []byte
}

// Open gives the replicas the writes that the log holds for them. It blocks.
// If the disk can't read the log, Restored reports false until it can, or until the log has been given up.
func Open(config Config) (*Log, error) {
	j := &Log{Config: config}
	labelled, err := j.label(j.Map()).Check(j.FS, j.Dir)
	if err == nil {
		err = j.FS.MkdirAll(j.Dir)
	}
	if err != nil {
		return nil, err
	}
	j.origin.dir, j.origin.labelled = j.Dir, labelled
	j.Space.Measured(space.Reserve) // until the disk says
	j.noteFree(j.FS.Free(j.Dir))
	opened, err := j.read(true)
	if errors.Is(err, vfs.ErrUnreadable) {
		j.noteUnopened(err)
		return j, nil
	} else if err != nil {
		return nil, err
	}
	if err = j.adopt(opened); err == nil {
		err = j.LabelFolder(j.Map())
	}
	if err != nil {
		opened.log.Close(func(error) {})
		return nil, err
	}
	return j, nil
}

func (j *Log) label(m *cluster.Map) owner.Label {
	return owner.NewLabel(m, j.Self, "the write-ahead log")
}

// LabelFolder checks that the folder and its records are this node's, and only then labels it.
// Open does that too, but perhaps before the cluster's id is known. It blocks.
func (j *Log) LabelFolder(m *cluster.Map) error {
	if err := j.origin.check(m); err != nil {
		return err
	}
	return j.label(m).Apply(j.FS, j.Dir)
}

// Restored reports that the replicas have the writes that the log held at the start. They mustn't open their files before.
func (j *Log) Restored() bool { return j.restored }

func (j *Log) logConfig() wal.Config {
	return wal.Config{
		FS: j.FS, Background: j.Background, Dir: j.Dir, Host: j.Host, Witness: j.Witness, Version: recordVersion, FileSize: j.FileSize,
		Existed: j.Existed || j.restored, Synced: j.noteSynced, Failed: j.noteFailure,
	}
}

// read opens the log, for the first time or again. It blocks.
func (j *Log) read(first bool) (o opening, err error) {
	o.log, o.found, err = wal.Open(j.logConfig(), func(version int, record []byte) {
		if first {
			o.records = append(o.records, storedRecord{version, record})
		}
	})
	return o, err
}

// adopt has the folder judged by the log. That comes before the witness is told of this log, so that a process which is
// killed meanwhile leaves either the evidence or the verdict.
func (j *Log) adopt(o opening) error {
	verdict, unsaved := j.Folder.CheckWAL(trust.WAL{Start: o.found.Start, End: o.found.End, HoleEnd: o.found.HoleEnd, Forgot: o.found.Forgot})
	if unsaved != nil && !errors.Is(unsaved, syscall.ENOSPC) { // a full disk leaves it to the witness
		return unsaved
	}
	for _, record := range o.records {
		if err := j.restore(record.version, record.data); err != nil {
			return err
		}
	}
	if len(o.records) > 0 && j.origin.unmarked.Load() { // once those are gone, the log no longer depends on its label
		j.Purge()
	}
	j.Witness.SetWALStart(max(o.found.Start, o.found.HoleEnd))
	j.Witness.SetWALEnd(o.found.End)
	j.log, j.synced, j.released, j.release = o.log, o.found.End, 0, nil
	j.restored, j.holeIsMarked = true, verdict == trust.WALLost && unsaved == nil && o.found.Damaged()
	return nil
}

func (j *Log) noteUnopened(err error) {
	if j.log == nil || j.log.Err().Error() != err.Error() {
		j.Logger.Error("the write-ahead log can't be opened, so this node refuses writes", "error", err)
	}
	j.log = wal.Unopened(j.logConfig(), err)
}

// reopen follows the closing of a log that has failed.
func (j *Log) reopen() {
	first, discard := !j.restored, errors.Is(j.log.Err(), vfs.ErrUnreadable) && j.dispensable()
	if discard {
		j.Logger.Warn("giving up the unreadable write-ahead log, since the other replicas have what it held")
	}
	j.Host.Go(host.Urgent, func() {
		var opened opening
		var err error
		if discard {
			err = wal.Discard(j.logConfig())
		}
		if err == nil {
			opened, err = j.read(first)
		}
		j.Host.After(0, func() { j.reopened(opened, err) })
	})
}

func (j *Log) reopened(opened opening, err error) {
	if j.checking = false; err == nil && !j.closed {
		err = j.adopt(opened)
	}
	if opened.log != nil && opened.log != j.log {
		opened.log.Close(func(error) {})
	}
	if err != nil {
		j.noteUnopened(err)
	}
}

// dispensable reports that each of the node's shards has all that it acknowledged on other nodes. A read error may pass, and
// may come to all nodes at once, so nothing less is a reason to give the log up. While windows reach into a loss, they may lack what it holds.
func (j *Log) dispensable() bool {
	m := j.Map()
	lacking := m.HasOpenLoss() && m.Coverage.GapsEnd() > j.Host.Wall()-m.Features.Reach()
	return !lacking && !slices.ContainsFunc(j.Replicas(), func(r *replica.Replica) bool {
		return slices.Contains(j.Map().Shard(r.Shard()).Nodes(), j.Self) && !r.OthersAreIntact()
	})
}
