package importer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/ops/history/source"
	"example.com/velocity/internal/ops/history/transfer"
	"example.com/velocity/internal/server/jsonbody"
)

// An origin says where rows come from. Rows of several origins have the greatest.
type origin uint8

const (
	ownRecords    origin = iota // the user's, and no export
	unnamedExport               // rows that are hashed already, or an export without rows, and so far no note
	thisCluster
	anotherCluster // or one that the note doesn't name
)

// restores reports whether the rows are a backup's. Only an export that is known to be this cluster's own is none.
func (o origin) restores() bool { return o == unnamedExport || o == anotherCluster }

func readNote(from jsonbody.Provenance, hasher *event.Hasher) (note transfer.ExportNote, _ error) {
	if from.Fingerprint != hasher.Fingerprint() {
		return note, errors.New("export_note belongs on a row that is hashed under this cluster's secret")
	} else if err := json.Unmarshal([]byte(from.Note), &note); err != nil {
		return note, fmt.Errorf("export_note is damaged: %w", err)
	}
	return note, nil
}

// searchOrigin looks ahead for each export's first note, and returns the time of one that is another cluster's.
// If no file starts as an export does, it looks in all. A pipe can't be searched.
func (r *run) searchOrigin(ctx context.Context) (found origin, asOf int64) {
	someExport := slices.ContainsFunc(r.inputs, func(in input) bool { return in.origin != ownRecords })
	found = unnamedExport
	for _, in := range r.inputs {
		if in.info == nil || someExport && in.origin == ownRecords {
			continue
		}
		if note, err := readNote(r.firstNote(ctx, in.Path), r.Hasher); err != nil {
			continue
		} else if found = originOf(note, r.cluster.Map.ID); found.restores() {
			return found, note.AsOf
		}
	}
	return found, 0
}

// firstNote leaves a file's errors for the reading that loads it.
func (r *run) firstNote(ctx context.Context, path string) (none jsonbody.Provenance) {
	file, err := (&source.Input{Path: path}).Open(r.Reading.Source)
	if err != nil {
		return none
	}
	defer file.Close()
	reader := newRowReader(r)
	for batch, err := file.Next(); err == nil && ctx.Err() == nil; batch, err = file.Next() {
		reader.begin(batch)
		for _, row := range batch.Rows() {
			if _, from, _ := reader.read(&row); from.Note != "" {
				return from
			}
		}
	}
	return none
}

func originOf(note transfer.ExportNote, clusterID string) origin {
	if note.ClusterID == clusterID {
		return thisCluster
	}
	return anotherCluster
}

// An EmptyFile says what a blank file stands for. An export without events is one, and can't be told from any other.
type EmptyFile string

// Without either, an import that has a blank file and no row is refused.
const (
	EmptyIsBackup  EmptyFile = "backup"
	EmptyIsSkipped EmptyFile = "skip"
)

var errMayBeBackup = errors.New("the input is empty, as is the backup of a cluster without events. " +
	"Pass --empty backup to restore it, which flags the time since, or --empty skip if there is just nothing to load")

// settleBlankFiles is called once all files have been read.
func (r *run) settleBlankFiles(book *ledger) error {
	switch {
	case r.sawBlank && r.Empty == EmptyIsBackup:
		book.Origin = anotherCluster
	case r.sawBlank && r.Empty != EmptyIsSkipped && book.Totals.Rows == 0 && book.Origin == ownRecords:
		return errMayBeBackup
	}
	return nil
}

// timeSinceExport is the gap of a restore: until now the source may have taken events, and some may be dated ahead.
func (r *run) timeSinceExport() feature.Gaps {
	return feature.Gaps{Types: r.cluster.Map.Features.GapsOfAll(r.cluster.Clock.Millis() + transfer.DatedAhead).Types}
}
