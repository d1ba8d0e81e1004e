package files

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/smallfile"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/storage/witness"
)

// A restart mustn't trust what the process before it had found wrong. So each finding leaves a note, which is an empty file.
// The witness has each finding at once, since the disk may be slow to take the note, or refuse it.
const (
	wrongViewsNote = "views.wrong" // in the replica's folder, until the repair
	wrongLogNote   = "log.wrong"   // likewise
	doubtNote      = "doubted"     // among the views, until they pass an audit
	copiedNote     = "copied"      // among the views, while nothing but a peer vouches for them
	divergedNote   = "diverged"    // in a kept log that has entries which its shard went on without, unless an operator accepted that
)

// A Repair is what must be done to the folders before they are opened again.
type Repair struct {
	DropViews, SetLogAside bool
	// KeepLog sends the log to the node's Kept ones, as SetLogAside does any but the control shard's.
	KeepLog bool
	// Diverged gives it the note of that name.
	Diverged bool
	// Unlogged are writes to keep with it.
	Unlogged *KeptWrites
	Rebase   *Rebase
	Copy     *Copy
}

// putBack takes on a repair that has failed, but for its Rebase or Copy, which a peer sends again.
func (r *Repair) putBack(failed Repair) {
	r.DropViews, r.SetLogAside = r.DropViews || failed.DropViews, r.SetLogAside || failed.SetLogAside
	r.KeepLog, r.Diverged = r.KeepLog || failed.KeepLog, r.Diverged || failed.Diverged
	r.Unlogged = failed.Unlogged
}

// NoteRepair has the pending repair outlast the process. The next opening waits for that.
func (o *Opener) NoteRepair() {
	s, note, finding := o.latest, wrongViewsNote, witness.WrongViews
	if s == nil || o.opening || !o.Repair.DropViews && !o.Repair.SetLogAside {
		return
	} else if o.Repair.SetLogAside && !o.Repair.KeepLog {
		note, finding = wrongLogNote, witness.WrongLog
	}
	o.Findings.Note(finding)
	s.leaveNote(filepath.Join(s.Dir, note), func() bool { return o.latest != s })
}

// NoteDoubt has the views stay in doubt over a restart.
func (s *Set) NoteDoubt() {
	s.Findings.Note(witness.DoubtedViews)
	s.leaveNote(filepath.Join(s.Path(ViewsFolder), doubtNote), func() bool { return s.closed })
}

// MarkDoubt is NoteDoubt for a job that can't go on without it. It blocks.
func (s *Set) MarkDoubt() error {
	return smallfile.Mark(s.FS, filepath.Join(s.Path(ViewsFolder), doubtNote))
}

// Notes are what is known against a replica's views.
type Notes struct{ Doubted, Copied bool }

// ReadNotes blocks.
func (s *Set) ReadNotes() (Notes, error) {
	names, err := s.FS.List(s.Path(ViewsFolder))
	return Notes{slices.Contains(names, doubtNote) || s.Findings.Has(witness.DoubtedViews), slices.Contains(names, copiedNote)}, err
}

// EndDoubt removes the views' notes, and then calls done on the loop. One that stays costs only another audit.
func (s *Set) EndDoubt(done func()) {
	s.Jobs.Run(host.Urgent, func() error {
		return errors.Join(s.FS.RemoveAll(filepath.Join(s.Path(ViewsFolder), doubtNote)), s.FS.RemoveAll(filepath.Join(s.Path(ViewsFolder), copiedNote)))
	}, func(error) {
		s.Findings.Drop(witness.DoubtedViews)
		done()
	})
}

func (s *Set) leaveNote(path string, tooLate func() bool) {
	note := smallfile.Value[bool]{
		Host: &s.Jobs, Logger: s.Logger, What: "what was found wrong with a replica's files", Ended: tooLate,
		Write: func(bool) error { return smallfile.Mark(s.FS, path) },
	}
	note.Set(true)
}

// listWithNotes lists the replica's folder as if it had taken every note of a repair. It blocks.
func (s *Set) listWithNotes() ([]string, error) {
	names, err := s.FS.List(s.Dir)
	if s.Findings.Has(witness.WrongViews) {
		names = append(names, wrongViewsNote)
	}
	if s.Findings.Has(witness.WrongLog) {
		names = append(names, wrongLogNote)
	}
	return names, err
}

var errNotedWrong = fmt.Errorf("%w: an earlier process found that of the log, and stopped before it had set it aside", vfs.ErrDamaged)

// hasWrongLog reports that a note speaks against a log of events. The replica must then plan the repair itself, since its
// unlogged writes go with that log. It blocks.
func (s *Set) hasWrongLog() bool {
	names, _ := s.listWithNotes() // the repair meets any lasting error
	return s.Shard != cluster.Control && slices.Contains(names, wrongLogNote) && slices.Contains(names, string(LogFolder))
}

// repairFolders carries out a repair, and any that has been noted. It may be repeated after a failure at any step. It blocks.
func (s *Set) repairFolders(repair Repair) error {
	names, err := s.listWithNotes()
	if err != nil {
		return err
	}
	notes := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name != wrongViewsNote && name != wrongLogNote })
	if repair == (Repair{Copy: repair.Copy}) && len(notes) == 0 {
		return s.FS.SyncDir(s.Dir)
	}
	givenUp := repair.SetLogAside || slices.Contains(notes, wrongLogNote)
	switch err = s.discard(ViewsFolder); {
	case err != nil || !slices.Contains(names, string(LogFolder)):
	case repair.KeepLog || givenUp && s.Shard != cluster.Control:
		err = s.startAfresh(repair)
	case givenUp:
		if err = s.discard(SetAsideFolder); err == nil {
			err = s.FS.Rename(s.Path(LogFolder), s.Path(SetAsideFolder))
		}
	}
	unsynced := s.FS.SyncDir(s.Dir) // after a failure too, for the steps before it
	if err := cmp.Or(err, unsynced); err != nil {
		return err
	}
	s.Findings.Clear()
	if len(notes) == 0 {
		return nil
	}
	for _, note := range notes {
		err = errors.Join(err, s.FS.RemoveAll(filepath.Join(s.Dir, note)))
	}
	return errors.Join(err, s.FS.SyncDir(s.Dir))
}

// startAfresh keeps the log, once an empty folder says that the next one has lost data.
func (s *Set) startAfresh(repair Repair) error {
	if err := s.FS.MkdirAll(s.Path(SetAsideFolder)); err != nil {
		return err
	}
	if err := s.FS.SyncDir(s.Dir); err != nil {
		return err
	}
	return s.KeepLog(*cmp.Or(repair.Unlogged, new(KeptWrites)), repair.Diverged)
}

// Delete removes the files that Stop has closed. It may be repeated after a failure at any step. It blocks.
//
// What is left at any step must not pass for more than it is. So the record of sweeps goes before the log that it vouches for.
// The log shows by itself that a part is missing, and goes before the notes that speak against it or the views.
func (c *Config) Delete() error {
	for _, path := range []string{filepath.Join(c.Path(ViewsFolder), SweptFile), c.Path(LogFolder), c.Dir} {
		err := c.FS.RemoveAll(path)
		if err == nil {
			err = c.FS.SyncDir(filepath.Dir(path))
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	c.Findings.Clear()
	return nil
}
