package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/limits"
	"example.com/velocity/internal/model/missing"
	"example.com/velocity/internal/ops/formats/source"
	"example.com/velocity/internal/ops/transfer"
)

// A scanned time is past the first bucket of any window, and within the zone rules of calendar windows.
const firstYear, lastYear = 1972, 2074

// A Scan reads files as an import does, but without a cluster. It stops at the first row that an import would reject.
type Scan struct {
	Files    []string
	Reading  Reading
	Features *feature.Set
	Hasher   *event.Hasher
	// Takers are given the rows, in no order. Each has a goroutine of its own.
	Takers []func(*Scanned) error
	// Progress follows each batch. share is 0 if the size is unknown.
	Progress func(totals Totals, share float64)

	fingerprint atomic.Pointer[string] // that all rows must have
	kept        *keptColumns
}

// A Scanned row is valid during a taker's call.
type Scanned struct {
	*intake.Request
	Place   uint64 // rises along the input
	Arrived int64  // the event's time, unless the row says otherwise
	// Imported says that an export marks the row so, or that it arrived too late for a live event, which is all that release 0.5 shows.
	// It had no reply, and one as of its import would see the future.
	Imported bool
	Carried  bool          // it is a carried copy, which counts as Imported too
	Kept     []source.Kept // for each of source.Options.Keep
}

// cameTooLate reports that an exported row can't have been a live event.
// Exports from before imported rows were marked have no revisions, which may come live at any age.
func (s *Scanned) cameTooLate(liveAge int64) bool {
	return s.Revision == 0 && s.Arrived-s.Time > liveAge+limits.MaxFuture.Milliseconds()
}

// Run reports the rows, and has an example if some are incomplete.
func (s *Scan) Run(ctx context.Context) (report Report, _ error) {
	s.kept = newKeptColumns(&s.Reading.Source, s.Features.FieldNames())
	r := &run{Options: Options{Files: s.Files, Reading: s.Reading, Hasher: s.Hasher, Progress: s.Progress}}
	r.cluster.Map = &cluster.Map{Features: s.Features}
	if err := r.inspectAll(); err != nil {
		return report, err
	} else if err := r.checkRevisionsAreRead(); err != nil {
		return report, err
	} else if err := r.checkRenames(ctx); err != nil {
		return report, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()
	ordered, work := make(chan *job, len(s.Takers)), make(chan placedJob)
	for _, take := range s.Takers {
		workers.Go(func() { s.work(ctx, r, work, take) })
	}
	go r.deal(ctx, ordered, work) // not waited for, since a pipe may hold it up
	var noted tally
	var latest cutoff
	for {
		j, err := nextFinished(ctx, ordered)
		if err != nil {
			return report, err
		} else if j == nil {
			report.WholeUntil = latest.end()
			return report, s.checkEnd(noted, report.Rows)
		}
		noted.add(j.tally)
		latest.add(j.cutoff)
		report.Rows, report.Incomplete = report.Rows+j.totals.Rows, report.Incomplete+j.totals.Incomplete
		report.DroppedType += j.totals.DroppedType
		report.NoLastLineEnd = append(report.NoLastLineEnd, j.unended...)
		if report.Examples == nil && j.problems != nil {
			p := j.problems[0]
			report.Examples = []string{fmt.Sprintf("%s:%d: %s", p.path, p.line, p.reason)}
		}
		r.report(report.Totals, j.bytesRead)
	}
}

// checkEnd follows the last row.
func (s *Scan) checkEnd(noted tally, rows int64) error {
	if rows == 0 {
		return noted.checkAllRows(rows)
	} else if exported := *s.fingerprint.Load() != ""; exported && !ignoresNotes(&s.Reading.Source) {
		return cmp.Or(noted.checkAllRows(rows), s.kept.checkAllFound())
	}
	return s.kept.checkAllFound()
}

func ignoresNotes(o *source.Options) bool { return slices.Contains(o.Ignore, "export_note") }

type placedJob struct {
	*job
	place uint64 // of its first row
	// Each batch hands the next the greatest age of a live event, as the note on an export's first row has it.
	ageAbove <-chan int64
	ageBelow chan<- int64
}

// liveAge is called once, with the note of the batch's first row. It returns 0 if no note has said.
func (j placedJob) liveAge(note transfer.ExportNote) int64 {
	age := cmp.Or(note.LiveAge(), <-j.ageAbove)
	j.ageBelow <- age
	return age
}

func (r *run) deal(ctx context.Context, ordered chan<- *job, work chan<- placedJob) {
	defer close(ordered)
	var place uint64
	above := make(chan int64)
	close(above)
	submit := func(j *job) error {
		below := make(chan int64, 1)
		next := placedJob{j, place, above, below}
		above = below
		j.done, place = make(chan struct{}), place+uint64(j.batch.Size)
		select {
		case work <- next:
		case <-ctx.Done():
			return ctx.Err()
		}
		select {
		case ordered <- j:
		case <-ctx.Done():
		}
		return ctx.Err()
	}
	for file := range r.inputs {
		if err := r.readFile(position{File: file}, submit); err != nil {
			_ = submit(&job{err: err}) // it fails only if the scan has stopped anyway
			return
		}
	}
}

func (s *Scan) work(ctx context.Context, r *run, work <-chan placedJob, take func(*Scanned) error) {
	e := newRowEncoder(r)
	e.derived = slices.DeleteFunc(e.derived, e.isUnread)
	for {
		select {
		case j := <-work:
			if j.err == nil {
				j.err = s.scanBatch(ctx, r, e, j, take)
			}
			j.batch = source.Batch{}
			close(j.ageBelow)
			close(j.done)
		case <-ctx.Done():
			return
		}
	}
}

func (s *Scan) scanBatch(ctx context.Context, r *run, e *rowEncoder, j placedJob, take func(*Scanned) error) error {
	path, rows, scanned := r.inputs[j.at.File].Path, j.batch.Rows(), Scanned{Request: &e.request}
	scanned.Kept = make([]source.Kept, len(s.kept.names))
	e.rows.begin(j.batch)
	e.rows.settleBooleans(ctx, j.batch, rows)
	var liveAge int64
	var note transfer.ExportNote
	if len(rows) == 0 {
		j.liveAge(note)
	}
	for i := range rows {
		parsed, from, err := e.rows.read(&rows[i])
		if err == nil && from.Note != "" {
			note, err = e.scanNote(j.job, from.Note)
		}
		if i == 0 {
			liveAge = cmp.Or(j.liveAge(note), e.defs.IDMemory)
		}
		if from.Note != "" && parsed.ID == "" && parsed.Type == "" { // an export without events
			continue
		} else if err == nil {
			scanned.Arrived, err = s.prepare(r, e, parsed, from.Fingerprint)
		}
		if from.Fingerprint != "" {
			err = e.checkType(j.job, parsed, err)
		}
		if errors.Is(err, errIgnoredType) {
			j.totals.DroppedType++
			parsed.Type, parsed.Fields = e.defs.Types[0], parsed.Fields[:0] // it keeps its row, and without a key no feature applies
			scanned.Arrived, err = s.prepare(r, e, parsed, from.Fingerprint)
		}
		if err == nil {
			scanned.Imported, err = e.rows.wasImported()
		}
		if err != nil {
			return fmt.Errorf("%s:%d: %w", path, rows[i].Number, e.withoutValues(j.batch.Table, err))
		}
		if lack := e.lackOf(parsed, from.Fingerprint != ""); lack != nil {
			if j.problems == nil {
				j.problems = []problem{e.problem(path, j.batch.Table, &rows[i], incomplete, lack)}
			}
			j.totals.Incomplete++
		}
		j.totals.Rows, scanned.Place = j.totals.Rows+1, j.place+uint64(i)
		j.cutoff.add(cutoff{latestRow: scanned.Time})
		_, scanned.Carried = event.HashInCarriedID(parsed.ID)
		scanned.Imported = scanned.Imported || scanned.Carried || from.Fingerprint != "" && scanned.cameTooLate(liveAge)
		e.rows.flat.ReadKept(&j.batch, &rows[i], scanned.Kept, s.kept.note)
		if err := take(&scanned); err != nil {
			return err
		}
	}
	return nil
}

// scanNote tallies an export's note. It refuses one that shows that a field holds something else than the features take it for.
func (e *rowEncoder) scanNote(j *job, text string) (transfer.ExportNote, error) {
	note, err := decodeNote(text)
	if err != nil {
		return note, err
	}
	if !ignoresNotes(&e.source) { // a request body is read whole all the same
		j.tally.add(tallyOf(note, e.source))
		j.cutoff.add(cutoffOf(&note))
	}
	if err := e.checkRevisionsOf(&note); err != nil {
		return note, err
	}
	kinds := map[string]string{}
	for name, kind := range note.Kinds {
		kinds[e.source.LoadedName(name)] = kind
	}
	for _, field := range e.defs.Fields {
		if kind, had := kinds[field.Name]; !e.isUnread(field) && kind != field.Kind() && (had || field.IsDerivedFromHash()) {
			return note, fmt.Errorf("the export's source had no field %s of this kind, and hashes can't be turned into it; use raw rows", field.Name)
		}
	}
	return note, nil
}

// isUnread reports that no feature needs a field, or that the user has left it out.
func (e *rowEncoder) isUnread(field feature.Field) bool {
	number, _ := e.defs.FieldNumber(field.Name)
	return !e.defs.Needs(^event.GroupMask(0)).Has(number) || e.source.IgnoresField(field.Name)
}

// lackOf says what the row that was just prepared counts without, if anything.
func (e *rowEncoder) lackOf(parsed *intake.Event, exported bool) error {
	if warnings := e.request.Warnings; len(warnings) > 0 && warnings[0].Uncounted == "" {
		return joinWarnings(warnings)
	}
	var gaps missing.Gaps
	if exported {
		e.derived.noteMissing(&gaps, parsed)
	}
	if !gaps.Empty() {
		return errors.New("the exported row has an identifier without its network, prefix or domain; " +
			"its source declared that field later, or has pruned it from a lean log")
	}
	return nil
}

// prepare checks the row that the encoder has read, and fills its request.
func (s *Scan) prepare(r *run, e *rowEncoder, parsed *intake.Event, fingerprint string) (arrived int64, err error) {
	if s.fingerprint.Load() == nil {
		s.fingerprint.CompareAndSwap(nil, new(strings.Clone(fingerprint)))
	}
	if *s.fingerprint.Load() != fingerprint {
		return 0, errors.New("exported rows have hashed keys, which match neither raw ones nor another cluster's; give only one kind")
	}
	if err := r.checkAmounts(parsed.Fields); err != nil {
		return 0, err
	}
	at, err := e.rows.arrival()
	if err != nil {
		return 0, err
	}
	for _, t := range [...]time.Time{parsed.Time, at} {
		if year := t.UTC().Year(); year < firstYear || year > lastYear {
			return 0, fmt.Errorf("time is required, and times must be in the years %d to %d", firstYear, lastYear)
		}
	}
	if parsed.Time.UnixMilli()-at.UnixMilli() > limits.MaxFuture.Milliseconds() {
		return 0, fmt.Errorf("time is more than %.0f s after %s, so a cluster would have refused the event", limits.MaxFuture.Seconds(), source.ArrivedName)
	}
	return at.UnixMilli(), e.request.Replay(e.defs, e.hasher, parsed, fingerprint != "", at.UnixMilli())
}
