package recompute

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"example.com/velocity/internal/counters/fold"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
)

// A Voucher says that a replica has recomputed one of the stream's steps from its log, and has come to the same files.
// Another replica with the same log and the same files would too, so it needn't.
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

// Check recomputes one provisional run that follows Base, whose last runs may be provisional too. It publishes nothing.
func (j *Job) Check(step fold.Files) (Voucher, error) {
	r := step.Runs[0]
	j.Horizon = r.Horizon
	exact, err := j.confirm(step)
	defer exact.Release()
	if exact.Runs == nil || j.Rewritten > 0 || err != nil {
		return Voucher{Through: r.Through}, err
	}
	v := Voucher{Through: r.Through, Step: j.digestOf(step), ExactThrough: j.Base.Runs.Exact().Through()}
	v.Log, _, err = j.digestLog(r)
	return v, err
}

// accept is confirm for a step that has a voucher. It returns no files if there is none, or if that doesn't hold here.
func (j *Job) accept(step fold.Files) (fold.Files, error) {
	r, digest := step.Runs[0], j.digestOf(step)
	at := slices.IndexFunc(j.Vouchers, func(v Voucher) bool { return v.Step == digest })
	if at < 0 || j.Vouchers[at].ExactThrough < j.RewrittenThrough {
		return fold.Files{}, nil
	}
	own, rows, err := j.digestLog(r)
	if own != j.Vouchers[at].Log || err != nil {
		return fold.Files{}, err
	}
	j.Rows, j.Accepted = j.Rows+rows, append(j.Accepted, r.Through)
	return fold.Files{Runs: runs.Set{r.Confirmed()}, IDs: step.IDs.Retain()}, nil
}

// digestOf covers a step's range, horizon, run and ids, and the definitions and tombstones that the job counts with.
func (j *Job) digestOf(step fold.Files) uint64 {
	var tombstones int
	if j.Rules.Erasures != nil {
		tombstones = j.Rules.Erasures.Through()
	}
	all := codec.AppendUvarints(nil, uint64(j.Rules.Defs.Version), uint64(tombstones))
	return xxhash.Sum64(step.IDs.AppendSummary(step.Runs[0].AppendSummary(all)))
}

// digestLog reads a run's entries from the disk, which also checks that they are intact there.
func (j *Job) digestLog(r *runs.Run) (digest uint64, count int64, err error) {
	const paceEvery = 256 << 10 // bytes
	all, unpaced := xxhash.New(), 0
	var number [8]byte
	err = j.Log.Scan(r.After+1, r.Through, func(index uint64, rows []byte) error {
		binary.LittleEndian.PutUint64(number[:], index)
		_, _ = all.Write(number[:]) // hashing can't fail
		_, _ = all.Write(rows)
		count += int64(event.CountRows(rows))
		if unpaced += len(rows); unpaced < paceEvery {
			return nil
		}
		unpaced = 0
		return j.Pace()
	})
	return all.Sum64(), count, err
}
