package importer

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.com/velocity/internal/coordinator/jsonbody"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/ops/formats/source"
	"example.com/velocity/internal/ops/transfer"
)

// An origin says where rows come from. Rows of several origins have the greatest.
type origin uint8

const (
	ownRecords     origin = iota // the user's, and no export
	unnamedExport                // rows that are hashed already, and so far no note
	thisCluster                  // by a note, whose totals the survey must find to add up
	anotherCluster               // or one that nothing shows to be this
)

// restores reports whether the rows are a backup's. Only an export that is known to be this cluster's own is none.
func (o origin) restores() bool { return o == unnamedExport || o == anotherCluster }

func readNote(from jsonbody.Provenance, hasher *event.Hasher) (note transfer.ExportNote, _ error) {
	if from.Fingerprint != hasher.Fingerprint() {
		return note, errors.New("export_note belongs on a row that is hashed under this cluster's secret")
	}
	return decodeNote(from.Note)
}

func decodeNote(text string) (note transfer.ExportNote, _ error) {
	if err := json.Unmarshal([]byte(text), &note); err != nil {
		return note, fmt.Errorf("export_note is damaged: %w", err)
	} else if note.Version > transfer.TaggedNoteVersion {
		return note, fmt.Errorf("export_note has version %d, so it takes a later release to read this", note.Version)
	}
	return note, nil
}

// A provenance is what is known of where some rows come from.
type provenance struct {
	Origin origin
	AsOf   int64 // of the newest export of another cluster
}

func (p *provenance) add(more provenance) {
	p.Origin, p.AsOf = max(p.Origin, more.Origin), max(p.AsOf, more.AsOf)
}

// provenanceOf leaves the rows' errors for the reading that loads them. Unless it counts, it reads only the rows that may have a note.
func (r *run) provenanceOf(batch source.Batch, rows []source.Row, counts bool) (found provenance, count tally) {
	if !mayBeExported(batch) {
		return found, count
	}
	reader, ours := newRowReader(r), r.Hasher.Fingerprint()
	reader.begin(batch)
	inFolder := hashedByFolder(batch)
	for i := range rows {
		if wanted := mentions(&rows[i], "as_of") || counts && (inFolder || mentions(&rows[i], ours)); !wanted {
			continue
		}
		parsed, from, _ := reader.read(&rows[i])
		if from.Fingerprint != ours {
			continue
		}
		found.add(provenance{Origin: unnamedExport})
		if note, err := readNote(from, r.Hasher); err == nil {
			found.add(provenanceBy(note, r.cluster.Map.ID))
			count.add(tallyOf(note, r.Reading.Source))
			if note.Alone() && parsed.ID == "" {
				continue
			}
		}
		count.Read.Add(checksumsOf(reader.defs, parsed, nil))
	}
	count.AsOf = found.AsOf
	return found, count
}

func hashedByFolder(batch source.Batch) bool {
	return slices.ContainsFunc(batch.Folders, func(f source.Folder) bool { return f.Role == source.Hashed })
}

func hasHashed(columns []source.Column) bool {
	return slices.ContainsFunc(columns, func(c source.Column) bool { return c.Role == source.Hashed })
}

// mayBeExported reports false for a table that has no place for a secret's fingerprint.
func mayBeExported(batch source.Batch) bool {
	return batch.Table == nil || hasHashed(batch.Table.Columns) || hashedByFolder(batch)
}

func mentions(row *source.Row, text string) bool {
	return bytes.Contains(row.JSON, []byte(text)) || slices.ContainsFunc(row.Cells, func(cell string) bool { return strings.Contains(cell, text) })
}

// provenanceBy takes a note without totals for another cluster's, since nothing shows which rows it speaks for.
func provenanceBy(note transfer.ExportNote, clusterID string) provenance {
	if note.ClusterID == clusterID && note.Counted {
		return provenance{Origin: thisCluster}
	}
	return provenance{anotherCluster, note.AsOf}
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
