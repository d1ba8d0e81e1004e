package recompute

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"example.com/velocity/internal/counters/fold"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/counters/stream"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
)

// A Voucher says what files a replica came to when it recomputed one of the stream's steps from its log.
// Another replica with the same log would come to those too. So if its stream has written them, it needn't.
type Voucher struct {
	Through uint64 // the step's last entry
	// Step is the digest of the step's files and rules. Zero vouches for nothing, and says that nobody should wait.
	Step uint64
	// Log is the digest of the step's rows on disk.
	Log uint64
	// ExactThrough is where the sender's exact runs ended. If the stream erred after that, this step may rest on its error.
	ExactThrough uint64
}

// Declines reports that the sender vouches for nothing.
func (v Voucher) Declines() bool { return v.Step == 0 }

// A Turn says how one has come out.
type Turn struct {
	Voucher
	// StreamErred says that the stream might have written other files, since its rows or the verdicts on them were wrong.
	StreamErred bool
}

// TakeTurn takes the place of a step of the stream. It recomputes the step's provisional files, which follow the job's Base.
// Base's last runs may be provisional too. If the log can't be read, the stream takes its step after all.
func TakeTurn(job fold.Job, step stream.Step, logTime int64) (fold.Files, Turn, error) {
	f, inRAM, turn := fold.New(job), step.Compare(), Turn{Voucher: Voucher{Through: step.Through}}
	defer f.Free()
	logged, err := digestLog(&job, step.After, step.Through, func(index uint64, rows []byte) error { return inRAM.Add(f, index, rows) })
	if err != nil { // the recompute that follows will report it
		made, err := step.Run(job, logTime)
		return made, turn, err
	}
	made, err := f.Write(step.Info(logTime))
	if turn.StreamErred = inRAM.Differs() || f.Misjudged(); err == nil && !made.Runs[0].Displaces() {
		turn.Voucher = Voucher{step.Through, Digest(job.Rules, made), logged, job.Base.Runs.Exact().Through()}
	}
	return made, turn, err
}

// accept is confirm for a step that has a voucher. It returns no files if there is none, or if that doesn't hold here.
func (j *Job) accept(step fold.Files) (fold.Files, error) {
	r, digest := step.Runs[0], Digest(j.Rules, step)
	at := slices.IndexFunc(j.Vouchers, func(v Voucher) bool { return v.Step == digest })
	if at < 0 || j.Vouchers[at].ExactThrough < j.RewrittenThrough {
		return fold.Files{}, nil
	}
	var rows int64
	own, err := digestLog(&j.Job, r.After, r.Through, func(_ uint64, some []byte) error {
		rows += int64(event.CountRows(some))
		return nil
	})
	if own != j.Vouchers[at].Log || err != nil {
		return fold.Files{}, err
	}
	j.Rows, j.Accepted = j.Rows+rows, append(j.Accepted, r.Through)
	return fold.Files{Runs: runs.Set{r.Confirmed()}, IDs: step.IDs.Retain()}, nil
}

// Digest covers a step's range, horizon, run and ids, and the definitions and tombstones that it is counted with.
func Digest(rules *record.Rules, step fold.Files) uint64 {
	var tombstones int
	if rules.Erasures != nil {
		tombstones = rules.Erasures.Through()
	}
	all := codec.AppendUvarints(nil, uint64(rules.Defs.Version), uint64(tombstones))
	return xxhash.Sum64(step.IDs.AppendSummary(step.Runs[0].AppendSummary(all)))
}

// digestLog reads and visits a step's entries from the disk, which also checks that they are intact there.
func digestLog(j *fold.Job, after, through uint64, visit func(index uint64, rows []byte) error) (uint64, error) {
	const paceEvery = 256 << 10 // bytes
	all, unpaced := xxhash.New(), 0
	var number [8]byte
	err := j.Log.ScanAs(j.Priority, after+1, through, func(index uint64, rows []byte) error {
		binary.LittleEndian.PutUint64(number[:], index)
		_, _ = all.Write(number[:]) // hashing can't fail
		_, _ = all.Write(rows)
		if err := visit(index, rows); err != nil {
			return err
		}
		if unpaced += len(rows); unpaced < paceEvery {
			return nil
		}
		unpaced = 0
		return j.Pace()
	})
	return all.Sum64(), err
}
