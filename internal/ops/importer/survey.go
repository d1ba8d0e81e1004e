package importer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/ops/formats/source"
	"example.com/velocity/internal/ops/formats/spelling"
)

// pipeSurvey is how long the survey reads on in a pipe that keeps its rows coming. It leaves time for them to count within a second.
const pipeSurvey = 500 * time.Millisecond

// coresPerFile are kept busy by the one goroutine that reads it.
const coresPerFile = 3

// survey reads the input before anything is loaded, for the checksums of packed files, for joins below a title, and for two more things.
//
// One is the amounts, since a stored one can't be taken back. Without a scale, one 19.99 shows that its column's 500 is no number
// of cents either. With or without, one 2.550 leaves open what the marks of the whole column mean.
// The other is a backup, which makes the whole command a restore. This cluster's own exports are none if their ids and times add up.
func (r *run) survey(ctx context.Context, found *provenance) error {
	if err := r.checkRevisionsAreRead(); err != nil {
		return err
	} else if err := r.checkRenames(ctx); err != nil {
		return err
	}
	all := &findings{reported: time.Now()}
	for field := range r.cluster.Map.Features.Fields {
		all.amounts = all.amounts || isAmount(r.cluster.Map.Features, source.Role(field))
	}
	together := 1 // pipes may be written one after another
	if allRegular(r.inputs) {
		together = runtime.GOMAXPROCS(0)/coresPerFile + 1
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var surveyors []*surveyor
	var count tally
	for i := range r.inputs {
		for len(surveyors) < min(i+together, len(r.inputs)) {
			s := &surveyor{run: r, findings: all, number: len(surveyors), ended: make(chan error, 1)}
			surveyors = append(surveyors, s)
			go func() { s.ended <- s.collect(ctx, max(runtime.GOMAXPROCS(0)/min(together, len(r.inputs)), 1)) }()
		}
		s := surveyors[i]
		err := <-s.ended
		if err != nil {
			return err
		}
		count.add(s.count)
		found.add(s.found)
	}
	if found.Origin == thisCluster && !count.Read.SameIDs(count.Written) {
		found.Origin = anotherCluster
	}
	return nil
}

// needsSurvey reports whether a Parquet column can hold a fraction that has no scale, or an amount with marks.
func (r *run) needsSurvey(c source.Column) bool {
	return r.lacksScale(c.Role) && c.Form != source.Whole || isAmount(r.cluster.Map.Features, c.Role) && c.Form < source.Number
}

func (r *run) lacksScale(role source.Role) bool {
	_, scaled := r.Reading.Source.Scale[role]
	return !scaled && hasUnit(r.cluster.Map.Features, role)
}

func (r *run) lacksAnyScale() bool {
	for field := range r.cluster.Map.Features.Fields {
		if r.lacksScale(source.Role(field)) {
			return true
		}
	}
	return false
}

// findings are shared by all surveyors.
type findings struct {
	amounts     bool // some field holds them
	foundBackup atomic.Bool

	mu       sync.Mutex
	reported time.Time
}

// A surveyor reads one file.
type surveyor struct {
	*run
	*findings
	number   int
	unscaled atomic.Pointer[string] // a field of the input that lacks a scale
	running  sync.WaitGroup

	ended chan error // after which the fields below are set
	found provenance
	count tally
}

// collect has so many batches surveyed at once.
func (s *surveyor) collect(ctx context.Context, batches int) error {
	ordered := make(chan *job, batches)
	go s.start(ctx, ordered)
	for rows := int64(0); ; {
		j, err := nextFinished(ctx, ordered)
		if j == nil {
			return err
		}
		s.count.add(j.tally)
		s.found.add(provenance{j.origin, j.tally.AsOf})
		if s.found.Origin == anotherCluster {
			s.foundBackup.Store(true)
		}
		rows += j.totals.Rows
		s.reportIfDue(rows)
	}
}

func (s *surveyor) reportIfDue(rows int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.Surveying != nil && time.Since(s.reported) >= reportEvery {
		s.reported = time.Now()
		s.Surveying(s.inputs[s.number].Path, rows)
	}
}

// start starts a job for each batch that may tell something. The room in ordered limits how many run at once.
func (s *surveyor) start(ctx context.Context, ordered chan<- *job) {
	defer close(ordered)
	start := func(j *job) error {
		j.done = make(chan struct{})
		select {
		case ordered <- j:
		case <-ctx.Done():
			return ctx.Err()
		}
		s.running.Go(func() {
			defer close(j.done)
			if j.err == nil {
				j.err = s.surveyBatch(j)
			}
		})
		return nil
	}
	if err := s.surveyFile(s.number, start); err != nil {
		_ = start(&job{err: err}) // it fails only if the survey has stopped anyway
	}
}

func (s *surveyor) surveyFile(number int, start func(*job) error) error {
	in := &s.inputs[number]
	lonePipe := len(s.inputs) == 1 && !allRegular(s.inputs)
	if !s.lacksAnyScale() && lonePipe {
		if waits, err := s.pipeMustWait(in); err != nil || !waits {
			return err
		}
	}
	file, err := in.Look(s.Reading.Source)
	if err != nil {
		return err
	}
	defer file.Close()
	if file.Blank() && s.Empty == EmptyIsBackup {
		return start(&job{at: position{File: number}, origin: anotherCluster})
	}
	amounts, exported := s.amounts, true
	if columns := file.FixedColumns(); columns != nil {
		amounts = slices.ContainsFunc(columns, s.needsSurvey)
		exported = hasHashed(columns)
	}
	mayLoadEarly, until := lonePipe && file.IsLive(), time.Now().Add(pipeSurvey)
	whole := amounts || file.IsPacked() || file.IsTitled() || s.Complete && file.FixedColumns() == nil
	for begun := false; !in.unsurveyed && (whole || exported && !s.foundBackup.Load()); {
		batch, err := file.Next()
		if errors.Is(err, io.EOF) || err != nil && !whole && !mayNotRepeat(err) { // damage then stops the import in its turn
			break
		} else if err != nil {
			return fmt.Errorf("%s: %w", in.Path, err)
		} else if batch.NoLastLineEnd && s.Complete {
			return fmt.Errorf("%s: %w. If it is whole, add the line end, since --complete vouches for it", in.Path, source.ErrNoLastLineEnd)
		} else if err := start(&job{at: position{File: number}, batch: batch}); err != nil {
			return err
		}
		begun = begun || batch.Size > 0
		if mayLoadEarly && begun && (batch.Early || time.Now().After(until)) {
			in.unsurveyed, mayLoadEarly = !s.needsPipesEnd(), false
		}
	}
	return nil
}

// needsPipesEnd reports, also to the user, that the rows so far have an amount whose unit a later row may put in doubt.
func (s *surveyor) needsPipesEnd() bool {
	s.running.Wait()
	field := s.unscaled.Load()
	if field != nil && s.AwaitsEnd != nil {
		s.AwaitsEnd(*field)
	}
	return field != nil
}

// pipeMustWait reports whether a pipe has a checksum, or the totals of this cluster's export. Any other loads as it comes.
func (s *surveyor) pipeMustWait(in *input) (bool, error) {
	file, err := in.Glance(s.Reading.Source)
	if err != nil {
		return false, err
	}
	defer file.Close()
	if file.IsPacked() && !s.Stream {
		return true, nil
	}
	batch, err := file.Next()
	if mayNotRepeat(err) {
		return false, fmt.Errorf("%s: %w", in.Path, err)
	} else if err != nil || batch.Size == 0 {
		return false, nil // damage stops the import in its turn
	}
	found, _ := s.provenanceOf(batch, batch.Rows(), false)
	return found.Origin == thisCluster, nil
}

func (s *surveyor) surveyBatch(j *job) error {
	if j.batch.Size == 0 || !s.amounts && !mayBeExported(j.batch) {
		j.totals.Rows = int64(j.batch.Size)
		return nil
	}
	rows := j.batch.Rows()
	if s.amounts {
		unscaled, err := s.surveyAmounts(j, rows)
		if err != nil {
			return err
		} else if unscaled != "" {
			s.unscaled.Store(&unscaled)
		}
	}
	found, count := s.provenanceOf(j.batch, rows, !s.foundBackup.Load())
	j.totals.Rows, j.origin, j.tally = int64(len(rows)), found.Origin, count
	return nil
}

// surveyAmounts also names a field that the rows have, and whose unit only the whole input can show.
func (r *run) surveyAmounts(j *job, rows []source.Row) (unscaled string, _ error) {
	reader := newRowReader(r)
	reader.json.ParseTime = func(string, bool) (time.Time, error) { return time.Time{}, nil }
	reader.begin(j.batch)
	mayLackScale := r.lacksAnyScale()
	for i := range rows {
		if err := r.surveyRow(reader, &rows[i]); err != nil {
			return "", fmt.Errorf("%s:%d: %w", r.inputs[j.at.File].Path, rows[i].Number, err)
		}
		if unscaled == "" && mayLackScale {
			unscaled = r.unscaledField(reader)
		}
	}
	return unscaled, nil
}

// unscaledField looks at the row that was just surveyed. An export is in the cluster's units.
func (r *run) unscaledField(reader *rowReader) string {
	if reader.from.Fingerprint != "" {
		return ""
	}
	for _, c := range reader.columns {
		if r.lacksScale(c.Role) {
			return c.cells.Name
		}
	}
	for _, f := range reader.event.Fields {
		field, declared := reader.defs.FieldNumber(f.Name())
		if declared && r.lacksScale(source.Role(field)) {
			return reader.defs.Fields[field].Name
		}
	}
	return ""
}

// checkLateAmounts takes a batch of a pipe whose earlier rows are stored, so that it is too late to wait for its end.
func (r *run) checkLateAmounts(j *job, rows []source.Row) error {
	field, err := r.surveyAmounts(j, rows)
	if err == nil && field != "" {
		err = fmt.Errorf("%s now has the field %s, and a pipe can't show its unit in time. "+
			"Pass --scale %[2]s=0 if it is that of live events, or --scale %[2]s=2 to read 19.99 as 1999", r.inputs[j.at.File].Path, field)
	}
	if err != nil {
		return fmt.Errorf("%w\nThe pipe's earlier rows are stored", err)
	}
	return nil
}

// surveyRow looks at the amounts alone, so that another problem of the row doesn't hide them.
func (r *run) surveyRow(reader *rowReader, row *source.Row) (err error) {
	if inPlace := errors.Is(row.Err, source.ErrCutPipe) && len(row.Cells) == len(reader.columns); row.Err != nil && !inPlace {
		return nil // the row will be rejected, and its cells may have shifted
	} else if row.JSON != nil {
		if err = reader.readJSON(row.JSON); !errors.Is(err, spelling.ErrMarks) {
			err = r.checkAmounts(reader.event.Fields) // the fields up to a mistake still tell
		}
	}
	for i := 0; i < len(row.Cells) && err == nil; i++ {
		err = surveyCell(&reader.columns[i], row.Cells[i])
	}
	for i := 0; i < len(reader.folders) && err == nil; i++ {
		err = surveyCell(&reader.folders[i].column, reader.folders[i].cell)
	}
	return err
}

func (r *run) checkAmounts(fields []intake.Field) (err error) {
	for _, f := range fields {
		if field, declared := r.cluster.Map.Features.FieldNumber(f.Name()); declared && err == nil && r.lacksScale(source.Role(field)) {
			err = checkWhole(f.Name(), f.Written())
		}
	}
	return err
}

func surveyCell(c *column, cell string) error {
	if !c.amount {
		return nil
	}
	value, err := c.value(cell)
	switch {
	case errors.Is(err, spelling.ErrMarks):
		return fmt.Errorf("column %q: %w", c.Name, err)
	case c.scaled:
		return nil
	case c.Places >= placesOfCents && value != "":
		return needsScale(c.cells.Name, "is a decimal with places for cents")
	}
	return checkWhole(c.cells.Name, value)
}

// placesOfCents after the point show a currency's larger unit, even if they are zeros.
// One zero shows nothing: a data frame writes 1299.0 for any whole number in a column with gaps.
const placesOfCents = 2

func hasZeroCents(value string) bool {
	_, cents, _ := strings.Cut(value, ".")
	return len(cents) >= placesOfCents && strings.Trim(cents, "0") == ""
}

// endsInCents finds the fraction of an amount that is no plain number, such as "19,99 €" or "$1,299.50".
var endsInCents = regexp.MustCompile(`\d[.,](?:[1-9]\d?|0[1-9])\D*$`)

// checkWhole looks past signs, brackets and currencies: $19.99 is a bad value, but tells as much of its column.
func checkWhole(field, value string) error {
	if !strings.ContainsFunc(value, func(c rune) bool { return c < '0' || c > '9' }) {
		return nil
	} else if hasZeroCents(value) {
		return needsScale(field, "is written with places for cents")
	}
	value = strings.TrimFunc(value, func(c rune) bool { return c != '.' && (c < '0' || c > '9') })
	if amount, isNumber := intake.ParseDecimal(value); isNumber && amount.IsWhole() || !isNumber && !endsInCents.MatchString(value) {
		return nil
	}
	return needsScale(field, "has a fraction")
}

func needsScale(field, sign string) error {
	return fmt.Errorf("%s %s, so the whole column may be in a larger unit than live events send. Pass --scale %[1]s=N to move "+
		"the point N places to the right in all these files; 2 reads 19.99 as 1999 and 500 as 50000, and 0 keeps the unit", field, sign)
}
