package importer

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"example.com/velocity/internal/model/missing"
	"example.com/velocity/internal/ops/formats/source"
	"example.com/velocity/internal/storage/vfs"
)

const (
	// checkpointVersion is part of a checkpoint's name. It must change whenever files are cut into batches or tallied differently.
	checkpointVersion = 11
	maxExamples       = 5
)

// A checkpoint describes a prefix of the input, all of which the cluster has acknowledged.
type checkpoint struct {
	Next        position
	Totals      Totals
	Reach       reach
	Uncounted   int64
	RejectsSize int64
	Gaps        missing.Gaps // that these rows leave
	provenance               // of all the input, as far as it is known
	Tally       tally
	Suspect     suspect
	Unended     []string // the files without a last line end
	LogEnds     []uint64 // by shard, before the first row was sent
}

// A ledger keeps the account of an import.
type ledger struct {
	checkpoint
	path       string // of the checkpoint's file; empty if the import can't be resumed
	saved      bool
	rejects    rejectsFile
	resumed    int64
	examples   []string
	undeclared error        // the first
	unnoted    missing.Gaps // those that the cluster may never have had
}

func openLedger(r *run) (*ledger, error) {
	book := &ledger{path: checkpointPath(r)}
	if r.Resume && book.path != "" {
		if err := book.load(); err != nil {
			return nil, err
		}
	}
	for _, in := range r.inputs {
		if in.empty {
			book.note(in.Path + " has no rows")
		}
		if in.emptyExport && r.Empty != EmptyIsSkipped {
			book.add(provenance{Origin: anotherCluster})
		}
	}
	book.rejects = rejectsFile{path: r.Rejects, size: book.RejectsSize}
	return book, book.rejects.checkApartFrom(r.inputs)
}

func checkpointPath(r *run) string {
	if r.StateDir == "" || r.DryRun || !allRegular(r.inputs) {
		return ""
	}
	name := sha256.New()
	name.Write(r.commandName())
	for _, f := range r.cluster.Map.LatestFeatures().Features { // a new one may need rows that an earlier run left out, or that have expired
		fmt.Fprintln(name, f.RuleName())
	}
	return filepath.Join(r.StateDir, fmt.Sprintf("import-%x", name.Sum(nil)[:8]))
}

func (l *ledger) load() error {
	data, err := vfs.ReadChecked(vfs.OS, l.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err == nil {
		err = json.Unmarshal(data, &l.checkpoint)
	}
	if err != nil {
		return fmt.Errorf("the checkpoint can't be read, so run without --resume: %w", err)
	}
	l.resumed, l.saved = l.Totals.Rows, true
	l.unnoted.Add(l.Gaps)
	return nil
}

func (l *ledger) enter(j *job) error {
	if err := l.rejects.add(j.problems); err != nil {
		return fmt.Errorf("writing the rejected rows (--rejects chooses the file): %w", err)
	}
	for _, p := range j.problems[:min(len(j.problems), maxExamples)] {
		l.note(fmt.Sprintf("%s:%d: %s", p.path, p.line, p.reason))
	}
	for _, p := range j.problems {
		if l.undeclared == nil && errors.As(p.reason, new(source.UndeclaredError)) {
			l.undeclared = p.reason
		}
	}
	l.Unended = append(l.Unended, j.unended...)
	l.Next, l.RejectsSize = position{j.at.File, j.at.Batch + 1}, l.rejects.size
	l.Gaps.Add(j.gaps)
	l.Reach.add(j.reach)
	l.Suspect = l.Suspect.or(j.suspect)
	l.add(provenance{j.origin, j.tally.AsOf})
	l.Tally.add(j.tally)
	l.Uncounted += j.uncounted
	l.Totals.Rows += j.totals.Rows
	l.Totals.Loaded += j.totals.Loaded
	l.Totals.Incomplete += j.totals.Incomplete
	l.Totals.Outranked += j.totals.Outranked
	l.Totals.Expired += j.totals.Expired
	l.Totals.DroppedType += j.totals.DroppedType
	l.Totals.Rejected += j.totals.Rejected
	return nil
}

func (l *ledger) note(example string) {
	if len(l.examples) < maxExamples {
		l.examples = append(l.examples, example)
	}
}

// save writes the checkpoint if it can. Without one, an interrupted import only has to start over.
func (l *ledger) save() {
	if l.path == "" || l.Totals.Loaded == 0 {
		return
	}
	data, _ := json.Marshal(l.checkpoint) // names and numbers always encode
	l.rejects.sync()
	if os.MkdirAll(filepath.Dir(l.path), 0o700) == nil && vfs.WriteAtomic(vfs.OS, l.path, data) == nil {
		l.saved = true
	}
}

// close ends an import that stopped with the given error, or none.
func (l *ledger) close(stopped error) (Report, error) {
	if stopped != nil {
		l.save()
	} else if l.path != "" {
		_ = os.Remove(l.path) // there may be none
	}
	report := Report{Totals: l.Totals, Uncounted: l.Uncounted, Resumed: l.resumed, Examples: l.examples, Resumable: stopped != nil && l.saved}
	report.NoLastLineEnd, report.Undeclared = l.Unended, l.undeclared
	if stopped == nil {
		report.PartialBackup, report.UncheckedBackup = l.Tally.flaw(), l.Tally.Unchecked
		report.Restored = l.Origin.restores()
	}
	return report, errors.Join(stopped, l.rejects.close())
}
