package importer

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"path/filepath"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/ops/history/source"
)

// commandName names an import of files after everything that decides what the rows mean and where they go.
// After an accepted risk, that is no longer the cluster that acknowledged them.
func (r *run) commandName() []byte {
	name, m, times := sha256.New(), r.cluster.Map, r.Reading.Times
	fmt.Fprintln(name, checkpointVersion, m.Cluster, m.ID, m.Fingerprint, m.Risks(), r.Rejects, r.RawRejects)
	fmt.Fprintln(name, r.Reading.Source, r.Reading.Cells, times.Zone, times.DateOrder, times.Unit)
	fmt.Fprintln(name, r.Reading.AsText, r.Reading.AsNumber)
	for _, in := range r.inputs {
		path, _ := filepath.Abs(in.Path) // without it, the size and time still tell files apart
		fmt.Fprintln(name, path, in.info.Size(), in.info.ModTime().UnixNano())
	}
	return name.Sum(nil)[:8]
}

// runID is what the cluster keeps its doubt of undated rows under. Runs that read the same rows share it,
// so that one which finds them to add up takes back what another left. It is never zero.
func (r *run) runID() uint64 {
	if !allRegular(r.inputs) {
		return rand.Uint64() | 1
	}
	return (binary.BigEndian.Uint64(r.commandName()) ^ r.restoreName()) | 1
}

// restoreName is what the cluster knows a restore by. It comes from each input's first rows, so it is the same when they come again,
// also in a pipe or a copy, and differs between the parts of a backup. Those rows have been read by the time that any is announced.
func (r *run) restoreName() uint64 {
	var name event.Hash
	for i := range r.inputs {
		name = name.Plus(r.inputs[i].start)
	}
	return name.Hi
}

// next returns the next batch of one of the input's readings, and keeps a hash of the first that has rows.
func (in *input) next(file *source.File, hasher *event.Hasher) (source.Batch, error) {
	batch, err := file.Next()
	if err != nil || in.begun() {
		return batch, err
	}
	rows := batch.Rows()
	if batch.Rows = func() []source.Row { return rows }; len(rows) > 0 {
		in.start = hasher.ID(digestOf(batch.Table, rows)) // under the secret, since rows may have raw identifiers
	}
	return batch, nil
}

func (in *input) begun() bool { return in.start != event.Hash{} }

// digestOf leaves out a table's fields, which options may ignore.
func digestOf(table *source.Table, rows []source.Row) []byte {
	digest := sha256.New()
	var text []byte
	for _, row := range rows {
		text = append(text[:0], row.JSON...)
		for i := 0; row.Err == nil && i < len(row.Cells); i++ {
			if role := table.Columns[i].Role; role == source.ID || role == source.Time || role == source.Note {
				text = append(append(text, row.Cells[i]...), 0)
			}
		}
		digest.Write(text)
	}
	return digest.Sum(nil)
}
