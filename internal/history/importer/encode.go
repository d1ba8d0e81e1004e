package importer

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"example.com/velocity/internal/api/jsonbody"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/history/source"
	"example.com/velocity/internal/history/spelling"
	"example.com/velocity/internal/history/transfer"
	"example.com/velocity/internal/request/intake"
)

var errNotUTF8 = errors.New("the row is not UTF-8; pass the file's --encoding, such as windows-1252")

// A rowEncoder turns rows into encoded events, through the same intake as live requests. Each worker has one.
type rowEncoder struct {
	clusterID string
	defs      *feature.Set
	hasher    *event.Hasher
	skew      int64 // the cluster's clock minus ours, in milliseconds
	source    source.Options
	times     spelling.TimeParser
	cells     spelling.Cells
	networks  networks
	keepRows  bool

	json    jsonbody.Decoder
	event   intake.Event
	request intake.Request
}

func newRowEncoder(r *run) *rowEncoder {
	e := &rowEncoder{
		clusterID: r.cluster.Map.ID, defs: r.cluster.Map.Features, hasher: r.Hasher, skew: r.skew,
		source: r.Reading.Source, times: spelling.TimeParser{Times: r.Reading.Times}, cells: r.Reading.Cells,
		networks: findNetworks(r.cluster.Map.Features), keepRows: r.RawRejects,
	}
	e.json.ParseTime = e.times.Parse
	return e
}

// encodeBatch sends the job's rows, and notes its totals and problems.
func (e *rowEncoder) encodeBatch(j *job, path string, send func(*transfer.Chunk) error) error {
	now := time.Now().UnixMilli() + e.skew
	oldest := now - e.defs.Retention()
	table, rows := j.batch.Table, j.batch.Rows()
	j.batch = source.Batch{} // it is larger than the chunk, which may wait long
	chunk, ours := transfer.NewChunk(len(rows)), e.hasher.Fingerprint()
	for i := range rows {
		row := &rows[i]
		parsed, from, err := e.parse(table, row)
		fingerprint := from.Fingerprint
		if err == nil && fingerprint != "" && fingerprint != e.hasher.Fingerprint() {
			return fmt.Errorf("%s:%d: this export comes from a cluster with another secret (%s; this cluster's is %s), "+
				"so its keys would match nothing here", path, row.Number, intake.Clip(fingerprint), e.hasher.Fingerprint())
		} else if err == nil {
			err = e.request.Import(e.defs, e.hasher, parsed, fingerprint, now)
		}
		if from.Note != "" {
			if err := e.readNote(j, from); err != nil {
				return fmt.Errorf("%s:%d: %w", path, row.Number, err)
			}
		}
		if fingerprint == ours {
			j.origin = max(j.origin, unnamedExport)
		}
		j.totals.Rows++
		switch {
		case err != nil:
			j.totals.Rejected++
			if fingerprint != "" && isUnknownType(err) {
				j.droppedTypes++
			}
			j.problems = append(j.problems, e.problem(path, table, row, rejected, err.Error()))
		case e.request.Time < oldest:
			j.totals.Expired++
			j.gaps.Types.Raise(parsed.Type, e.request.Time+e.defs.IDMemory+1) // it would have hidden later copies
		default:
			j.totals.Loaded++
			chunk.Add(e.request.Encoded)
			if fingerprint != "" {
				e.networks.noteMissing(&j.gaps, parsed)
			}
			if warnings := e.request.Warnings; len(warnings) > 0 {
				j.totals.Incomplete++
				j.problems = append(j.problems, e.problem(path, table, row, incomplete, joinWarnings(warnings)))
			}
		}
		if chunk.Size() > transfer.MaxChunk/2 {
			if err := send(chunk); err != nil {
				return err
			}
			chunk = transfer.NewChunk(len(rows) - i)
		}
	}
	return send(chunk)
}

func isUnknownType(err error) bool {
	mistake, ok := errors.AsType[*intake.Error](err)
	return ok && mistake.Code == intake.UnknownType
}

// readNote takes an export's note, even from a row that is rejected.
func (e *rowEncoder) readNote(j *job, from jsonbody.Provenance) error {
	var exported transfer.ExportNote
	if from.Fingerprint != e.hasher.Fingerprint() {
		return errors.New("export_note belongs on a row that is hashed under this cluster's secret")
	} else if err := json.Unmarshal([]byte(from.Note), &exported); err != nil {
		return fmt.Errorf("export_note is damaged: %w", err)
	}
	note := exported.For(e.defs, e.source.Ignores)
	j.notes = append(j.notes, note)
	j.gaps.Add(note.Gaps)
	j.origin = max(j.origin, originOf(exported, e.clusterID))
	return nil
}

func joinWarnings(warnings []intake.Warning) string {
	messages := make([]string, len(warnings))
	for i, w := range warnings {
		messages[i] = w.Message
	}
	return strings.Join(messages, "; ")
}

// parse returns the row's event, and what an export has added to it.
func (e *rowEncoder) parse(table *source.Table, row *source.Row) (_ *intake.Event, from jsonbody.Provenance, err error) {
	switch {
	case row.Err != nil:
		return nil, from, row.Err
	case table == nil && !utf8.Valid(row.JSON):
		return nil, from, errNotUTF8
	case table == nil:
		return e.parseJSON(row.JSON)
	}
	cells := e.cells
	cells.Trim, cells.Verbatim = cells.Trim || table.Padded, cells.Verbatim || table.Typed
	e.event = intake.Event{Fields: e.event.Fields[:0]}
	for i, cell := range row.Cells {
		column := table.Columns[i]
		if column.Role == source.Ignored {
			continue
		} else if !utf8.ValidString(cell) {
			return nil, from, errNotUTF8
		}
		value, err := e.value(&cells, column.Role, cell)
		if err != nil {
			return nil, from, fmt.Errorf("column %q: %w", column.Name, err)
		}
		if column.Role == source.Hashed {
			from.Fingerprint = value
		} else if column.Role == source.Note {
			from.Note = value
		} else if err := e.set(column.Role, value); err != nil {
			return nil, from, err
		}
	}
	return &e.event, from, nil
}

func (e *rowEncoder) parseJSON(line []byte) (*intake.Event, jsonbody.Provenance, error) {
	parsed, from, err := e.json.Import(line)
	if len(e.source.Ignore) > 0 {
		parsed.Fields = slices.DeleteFunc(parsed.Fields, func(f intake.Field) bool { return e.source.Ignores(f.Name()) })
	}
	return parsed, from, err
}

// value undoes a table's way of writing a cell.
func (e *rowEncoder) value(cells *spelling.Cells, role source.Role, cell string) (string, error) {
	value, err := cells.Clean(cell)
	var kind feature.FieldType
	if role >= 0 {
		kind = e.defs.Fields[role].Type
	}
	switch {
	case err != nil:
		return "", err
	case kind == feature.Integer:
		return cells.Integer(value)
	case kind == feature.Key || kind == feature.Label || role == source.ID:
		return value, cells.CheckExact(value)
	default:
		return strings.TrimSpace(value), nil
	}
}

func (e *rowEncoder) set(role source.Role, value string) (err error) {
	switch {
	case role == source.ID:
		e.event.ID = value
	case role == source.Type:
		e.event.Type = value
	case role == source.Time:
		e.event.Time, err = e.times.Parse(value)
	case value == "":
	case role == source.Unnamed:
		err = errors.New("a column without a name has a value; name it in the header")
	default:
		e.event.Fields = append(e.event.Fields, intake.Text(e.defs.Fields[role].Name, value))
	}
	return err
}
