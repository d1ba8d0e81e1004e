package importer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/missing"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/ops/formats/source"
	"example.com/velocity/internal/ops/rpc"
	"example.com/velocity/internal/ops/transfer"
)

const (
	chunksPerNode = 12 // in flight
	maxWorkers    = 64
	retryPause    = 100 * time.Millisecond
	reportEvery   = time.Second
	followEvery   = 2 * time.Second
	// hopeless is how many rejected rows stop an import that has accepted none.
	hopeless = 10_000
)

// Options describe one import.
type Options struct {
	// Erasures says when those that an export has brought are in effect.
	Erasures transfer.ErasureCheck

	Files   []string
	Reading Reading
	Client  transfer.Client
	Hasher  *event.Hasher

	DryRun     bool          // check everything and send nothing
	Rate       int           // the most rows a second; zero is no limit
	Patience   time.Duration // how long to retry a chunk that no node stores
	Rejects    string        // the file for rows with problems; empty for none
	RawRejects bool          // it also gets the rows themselves
	Complete   bool          // the files have all of history that the cluster lacks
	Stream     bool          // a packed pipe that is the only input doesn't wait for its checksum
	Empty      EmptyFile     // what a blank file stands for
	StateDir   string        // the folder for checkpoints; empty for none
	Resume     bool          // go on from the checkpoint of the same import, if there is one

	Progress   func(totals Totals, share float64) // called about once a second; share is 0 if the size is unknown
	Surveying  func(path string, rows int64)      // likewise, during the survey
	AwaitsEnd  func(field string)                 // says that a pipe loads only once it has ended, since this field lacks a scale
	AwaitsNote func(cause error)                  // says that the cluster has yet to take the note of a gap, while rows go on loading

	noteWait time.Duration // zero for the usual one
}

// Totals count rows. Each is loaded, expired, of a dropped type, or rejected.
type Totals struct {
	Rows       int64 `json:"rows"`
	Loaded     int64 `json:"loaded"`
	Incomplete int64 `json:"incomplete"` // loaded, but without a field that was bad
	Outranked  int64 `json:"outranked"`  // loaded, but a copy that the cluster had before keeps its amount or member
	Expired    int64 `json:"expired"`    // too old to affect any window
	Rejected   int64 `json:"rejected"`
	// DroppedType counts exported rows of a type that no feature names, which --ignore-type leaves out.
	DroppedType int64 `json:"dropped_type,omitempty"`
}

// Problems counts what the rejects file lists.
func (t Totals) Problems() int64 { return t.Rejected + t.Incomplete + t.Outranked }

// A Report describes an import, or as much of it as was done.
type Report struct {
	Totals
	Uncounted int64    `json:"uncounted"`          // loaded rows, but for an export's, that count nowhere for lack of a field
	Resumed   int64    `json:"resumed"`            // rows that earlier runs had dealt with
	Examples  []string `json:"examples,omitempty"` // the first problems
	Resumable bool     `json:"-"`                  // it stopped early and left a checkpoint
	// NoLastLineEnd lists the CSV files that may have been cut in their last cell.
	NoLastLineEnd []string `json:"no_last_line_end,omitempty"`
	// Undeclared is the first source.UndeclaredError among the rows.
	Undeclared error `json:"-"`
	// PartialBackup says why the exported rows aren't all those of their backup.
	PartialBackup string `json:"partial_backup,omitempty"`
	// UncheckedBackup says that some export has no totals of its rows' content, so it closes no gap.
	UncheckedBackup bool `json:"unchecked_backup,omitempty"`
	// WholeUntil is a Scan's. Unless it is zero, the input may lack events that arrived after that time.
	WholeUntil int64 `json:"-"`
	// Restored says that the input has rows of another cluster's export.
	Restored bool `json:"-"`
	// Noted is the map once it says what the history lacks, or nil if the import had nothing to tell it.
	Noted *cluster.Map `json:"-"`
}

// A position names a batch of the input.
type position struct{ File, Batch int }

// A job is one batch on its way through the import.
type job struct {
	at        position
	batch     source.Batch
	bytesRead int64     // of all files
	due       time.Time // when the rate lets it be sent

	turn, nextTurn chan struct{} // closed once the job before has been announced, and this one

	done     chan struct{}   // closed once the fields below are set
	schema   *feature.Schema // that its rows were encoded under
	totals   Totals
	reach    reach
	problems []problem
	gaps     missing.Gaps
	newGaps  bool           // the cluster lacked some of those
	notes    []control.Note // of exports
	origin   origin
	tally    tally
	cutoff   cutoff // in a scan
	err      error

	firstEvent section // of the first row that is surely no header
	suspect    suspect
	unended    []string // the file's path, if the batch has NoLastLineEnd
	uncounted  int64
	lackedType int64 // rejected rows of an export whose event type this cluster doesn't have
}

type run struct {
	Options
	id      uint64 // see runID
	name    uint64 // see restoreName
	cluster current.View
	inputs  []input
	sender  *transfer.Sender
	earlier *earlierCopies
	// lastBreak is the end of the cluster's latest break, before any row was sent.
	lastBreak int64

	sawBlank bool // set while the files are read
	noted    atomic.Pointer[cluster.Map]
}

// Run imports the files. Problems with single rows are in the Report, and are no error.
func Run(ctx context.Context, o Options) (Report, error) {
	r, err := prepare(ctx, o)
	if err != nil {
		return Report{}, err
	}
	book, err := openLedger(r)
	if err != nil {
		return Report{}, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if book.resumed == 0 || r.Complete { // or else the same files have passed it, and only Complete makes it stricter
		if err := r.survey(ctx, &book.provenance); err != nil {
			return Report{}, fmt.Errorf("%w\nNothing was loaded", err)
		}
	}
	if r.earlier, err = findEarlierCopies(ctx, r, book.LogEnds); err != nil {
		return Report{}, fmt.Errorf("%w\nNothing was loaded", err)
	}
	book.LogEnds = r.earlier.logEnds
	workers := min(max(runtime.GOMAXPROCS(0), chunksPerNode*len(r.cluster.Map.Nodes)), maxWorkers)
	ordered := make(chan *job, 2*workers)
	notes := newAnnouncer(r, book)
	stopNotes := notes.gaps.start(ctx, r)
	loading, stopLoading := context.WithCancelCause(ctx)
	defer stopLoading(nil)
	go func() { stopLoading(r.watchCluster(loading)) }()
	go r.read(loading, book.Next, notes, workers, ordered)
	if err = r.collect(loading, ordered, book); err != nil && mayBeLost(context.Cause(loading)) {
		err = context.Cause(loading)
	}
	book.unnoted.Add(stopNotes())
	var refusal error
	if err != nil {
		cancel()
		err = r.lastWords(ctx, book, notes, err)
	} else {
		refusal, err = r.finish(ctx, book)
	}
	report, err := book.close(err)
	report.Noted = r.noted.Load()
	return report, errors.Join(refusal, err)
}

// prepare learns the definitions, and checks every file's header before anything is loaded.
func prepare(ctx context.Context, o Options) (*run, error) {
	view, err := firstView(ctx, o)
	if err != nil {
		return nil, err
	}
	if o.Complete {
		if err := checkNoPipe(o.Files); err != nil {
			return nil, err
		}
	}
	r := &run{Options: o, cluster: view, sender: transfer.NewSender(o.Client, view.Map, o.Hasher.Fingerprint(), o.Patience)}
	if err := r.inspectAll(); err != nil {
		return nil, err
	}
	if !r.DryRun {
		breaks, err := r.sender.Breaks(ctx, view.Map)
		if hasRetired(err) {
			if view, err = r.sender.View(ctx); err == nil {
				breaks, err = r.sender.Breaks(ctx, view.Map)
			}
		}
		if err != nil {
			return nil, err
		}
		r.lastBreak = breaks.LastEnd()
	}
	r.id = r.runID()
	if r.name, err = r.restoreName(); err != nil {
		return nil, err
	}
	return r, nil
}

func (r *run) inspectAll() error {
	if err := r.Reading.resolve(r.cluster.Map.Features); err != nil {
		return err
	}
	r.Reading.Source.NotePartitions(r.Files)
	for _, path := range r.Files {
		in, err := r.inspect(path)
		if err != nil {
			return err
		}
		r.inputs = append(r.inputs, in)
	}
	return nil
}

// firstView has settled definitions if the import is to be Complete. It waits for a change that backfills nothing,
// since an interrupted restore leaves one behind.
func firstView(ctx context.Context, o Options) (view current.View, err error) {
	err = rpc.Retry{Patience: o.Patience, Pause: retryPause}.Do(ctx, func() (err error) {
		view, err = o.Client.Cluster(ctx, current.ToChange)
		switch {
		case err != nil || !o.Complete || view.Map.Upcoming == nil && !control.BackfillHoldsNotes(view.Map.Features):
			return rpc.Refuse(err) // the client has used its own patience
		case slices.ContainsFunc(view.Map.LatestFeatures().Features, (*feature.Feature).AwaitsBackfill):
			return rpc.Refuse(errors.New("the features are being changed; wait for that to end before an import with --complete"))
		}
		return control.ErrNotYetNoted
	})
	return view, err
}

// read starts a job for each batch after a checkpoint. A file that can't be read ends the sequence with a failed job.
func (r *run) read(ctx context.Context, from position, notes *announcer, workers int, ordered chan<- *job) {
	defer close(ordered)
	work := make(chan *job)
	var wg sync.WaitGroup
	defer wg.Wait()
	defer close(work)
	turn := make(chan struct{})
	close(turn)
	for range workers {
		wg.Go(func() { r.work(ctx, work, notes) })
	}
	began, rows := time.Now(), 0
	submit := func(j *job) error {
		rows += j.batch.Size
		if r.Rate > 0 {
			j.due = began.Add(time.Duration(float64(rows) / float64(r.Rate) * float64(time.Second)))
		}
		j.done, j.turn, j.nextTurn = make(chan struct{}), turn, make(chan struct{})
		select {
		case ordered <- j:
			turn = j.nextTurn
			work <- j
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	for at := from; at.File < len(r.inputs); at = (position{File: at.File + 1}) {
		if err := r.readFile(at, submit); err != nil {
			_ = submit(&job{err: err}) // it fails only if the import has stopped anyway
			return
		}
	}
}

func (r *run) readFile(first position, submit func(*job) error) error {
	in := &r.inputs[first.File]
	file, err := in.Open(r.Reading.Source)
	if err != nil {
		return err
	}
	defer file.Close()
	r.sawBlank = r.sawBlank || file.Blank()
	before := totalSize(r.inputs[:first.File])
	for at := (position{File: first.File}); ; at.Batch++ {
		batch, err := file.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("%s: %w", in.Path, err)
		}
		if at.Batch < first.Batch {
			continue
		}
		j := &job{at: at, batch: batch, bytesRead: before + file.BytesRead()}
		if batch.NoLastLineEnd {
			j.unended = []string{in.Path}
		}
		if err := submit(j); err != nil {
			return err
		}
	}
}

func (r *run) work(ctx context.Context, jobs <-chan *job, notes *announcer) {
	for j := range jobs {
		var chunks []*transfer.Chunk
		if j.err == nil {
			chunks, j.err = r.encode(ctx, j)
		}
		if j.err = notes.announce(ctx, j); j.err == nil && j.newGaps {
			notes.gaps.add(ctx, j.gaps)
		}
		if j.err == nil {
			select {
			case <-time.After(time.Until(j.due)):
			case <-ctx.Done():
				j.err = ctx.Err()
			}
		}
		for _, chunk := range chunks {
			if j.err == nil && !r.DryRun && chunk.Size() > 0 {
				j.err = r.sender.Import(ctx, chunk, j.schema)
			}
		}
		close(j.done)
	}
}

// encode goes by the cluster as it is now, since a pipe may stay open while features and nodes change.
func (r *run) encode(ctx context.Context, j *job) ([]*transfer.Chunk, error) {
	view, err := r.sender.View(ctx)
	if err != nil {
		return nil, err
	}
	j.schema = &view.Map.Features.Schema
	now := &run{Options: r.Options, cluster: view, inputs: r.inputs, earlier: r.earlier}
	if err := now.Reading.resolve(view.Map.Features); err != nil {
		return nil, err
	}
	in, rows := &r.inputs[j.at.File], j.batch.Rows()
	if in.unsurveyed {
		if err := now.checkLateAmounts(j, rows); err != nil {
			return nil, err
		}
	}
	chunks, err := newRowEncoder(now).encodeBatch(ctx, j, in.Path, rows)
	j.newGaps = !control.HasGaps(view.Map, j.gaps, view.Clock.Millis())
	return chunks, err
}

// watchCluster keeps up with the nodes while a pipe is idle. A pipe may never end, so it also returns once the cluster
// may have lost rows of one. Files are confirmed at their end.
func (r *run) watchCluster(ctx context.Context) error {
	for {
		select {
		case <-time.After(followEvery):
		case <-ctx.Done():
			return nil
		}
		switch view, err := r.sender.View(ctx); {
		case err != nil, r.DryRun, allRegular(r.inputs): // the next batch meets any error that lasts
		case view.Map.Risks() != r.cluster.Map.Risks():
			return transfer.ErrRiskAccepted
		case view.Map.Coverage.Breaks.LastEnd() > r.lastBreak:
			return errBreak
		}
	}
}

var errInterrupted = errors.New("the import was interrupted")

// collect enters each job's result in the ledger, in order.
func (r *run) collect(ctx context.Context, ordered <-chan *job, book *ledger) error {
	reported, lackedType := time.Now(), int64(0)
	for {
		j, err := nextFinished(ctx, ordered)
		if j == nil {
			return err
		}
		if err := book.enter(j); err != nil {
			return err
		}
		lackedType += j.lackedType
		if book.Totals.Rejected-lackedType >= hopeless && book.Totals.Rejected == book.Totals.Rows-book.Totals.DroppedType {
			return fmt.Errorf("the first %d rows were all rejected", book.Totals.Rejected)
		}
		if time.Since(reported) >= reportEvery {
			reported = time.Now()
			book.save()
			r.report(book.Totals, j.bytesRead)
		}
	}
}

// nextFinished waits for the next job to finish. It returns none after the last, if that job failed, or once ctx has ended.
func nextFinished(ctx context.Context, ordered <-chan *job) (j *job, _ error) {
	select {
	case j = <-ordered:
		if j != nil {
			<-j.done
		}
	case <-ctx.Done():
	}
	if ctx.Err() != nil {
		return nil, errInterrupted
	} else if j != nil && j.err != nil {
		return nil, j.err
	}
	return j, nil
}

func (r *run) report(totals Totals, bytesRead int64) {
	if r.Progress == nil {
		return
	}
	share := 0.0
	if allRegular(r.inputs) {
		share = min(float64(bytesRead)/float64(totalSize(r.inputs)), 1)
	}
	r.Progress(totals, share)
}
