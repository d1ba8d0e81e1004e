package importer

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/coordinator/jsonbody"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/ops/formats/source"
	"example.com/velocity/internal/ops/formats/spelling"
)

var errNoType = errors.New("the row has no type; " + source.TypeAdvice)

var errRecodedExport = errors.New("--encoding doesn't apply to an export, which is UTF-8; import it in a command without that option")

// A rowReader turns rows into the events that a live caller would have sent. Each worker has one.
type rowReader struct {
	run     *run
	defs    *feature.Set
	reading *Reading
	times   spelling.TimeParser
	json    jsonbody.Decoder
	flat    source.Flattener

	columns  []column // of the batch; nil for JSON lines
	folders  []folder
	encoding string

	event    intake.Event
	from     jsonbody.Provenance
	arrived  string // as it was written
	imported string // likewise
}

// A folder is a column whose one cell is in the file's path.
type folder struct {
	column
	cell string
}

func newRowReader(r *run) *rowReader {
	rows := &rowReader{run: r, defs: r.cluster.Map.Features, reading: &r.Reading, times: spelling.TimeParser{Times: r.Reading.Times}}
	rows.json.ParseTime, rows.flat.Options = rows.parseJSONTime, r.Reading.Source
	return rows
}

// parseJSONTime also takes a number with an exponent, as a live call does. In a string or in CSV, that is one which a spreadsheet has rounded.
func (r *rowReader) parseJSONTime(text string, quoted bool) (time.Time, error) {
	at, err := r.times.Parse(text)
	if err == nil || quoted {
		return at, err
	} else if whole, isNumber := intake.ParseWhole(text); isNumber {
		return r.times.Parse(strconv.FormatInt(whole, 10))
	}
	return at, err
}

// begin prepares for the rows of a batch.
func (r *rowReader) begin(batch source.Batch) {
	r.columns, r.folders, r.encoding = nil, nil, batch.Encoding
	if batch.Table != nil {
		for _, c := range batch.Table.Columns {
			read := r.reading.column(r.defs, c, batch.Table.Padded)
			if c.Form != source.Untyped && !read.booleans.vouched && hasHashed(batch.Table.Columns) { // an export has labels as they were sent
				read.booleans = booleans{}
			}
			r.columns = append(r.columns, read)
		}
	}
	for _, f := range batch.Folders {
		isOption := f.Form != source.Untyped // --type, which also fills an empty cell
		if isOption || !slices.ContainsFunc(r.columns, func(c column) bool { return c.Role == f.Role }) {
			r.folders = append(r.folders, folder{r.reading.column(r.defs, f.Column, false), f.Value})
		}
	}
}

// read returns the row's event, and what an export has added to it.
func (r *rowReader) read(row *source.Row) (_ *intake.Event, _ jsonbody.Provenance, err error) {
	r.event, r.from, r.arrived = intake.Event{Fields: r.event.Fields[:0]}, jsonbody.Provenance{}, ""
	r.imported = ""
	switch {
	case row.Err != nil:
		err = row.Err
	case r.columns == nil && (!utf8.Valid(row.JSON) || r.encoding != "" && bytes.ContainsRune(row.JSON, utf8.RuneError)):
		err = r.undecodable()
	case r.columns == nil:
		err = r.readJSON(row.JSON)
	}
	for i := 0; i < len(row.Cells) && err == nil; i++ {
		err = r.readCell(&r.columns[i], row.Cells[i])
	}
	for i := 0; i < len(r.folders) && err == nil; i++ {
		if f := &r.folders[i]; !r.has(f.Role) {
			err = r.readCell(&f.column, f.cell)
		}
	}
	if err == nil && r.event.Type == "" && r.event.ID != "" {
		err = errNoType
	}
	if len(r.reading.Scale) > 0 && r.from.Fingerprint == "" { // an export is in the cluster's units
		r.scaleAmounts()
	}
	return &r.event, r.from, err
}

// arrival returns when the last row was sent, which is its event's time unless it says otherwise.
func (r *rowReader) arrival() (time.Time, error) {
	if r.arrived == "" {
		return r.event.Time, nil
	}
	at, err := r.times.Parse(r.arrived)
	if err != nil {
		err = fmt.Errorf("%s: %w", source.ArrivedName, err)
	}
	return at, err
}

// wasImported reports that an export says so of the last row.
func (r *rowReader) wasImported() (bool, error) {
	if r.imported == "" {
		return false, nil
	}
	imported, err := strconv.ParseBool(r.imported)
	if err != nil {
		return false, fmt.Errorf("%s must be true or false", source.ImportedName)
	}
	return imported, nil
}

// decodeJSON reads a request's body, or else a line of another shape.
func (r *rowReader) decodeJSON(line []byte) error {
	o := &r.reading.Source
	parsed, from, err := r.json.Import(line)
	if err != nil || len(o.Rename) > 0 {
		if body, problem := r.flat.Body(line); !errors.Is(problem, source.ErrPlainBody) {
			parsed, r.from, err = r.json.Import(body)
			r.event, r.arrived = *parsed, string(r.flat.Arrived)
			r.imported = string(r.flat.Imported)
			return cmp.Or(problem, err)
		}
	}
	r.event, r.from = *parsed, from
	if len(o.Ignore) > 0 {
		r.event.Fields = slices.DeleteFunc(r.event.Fields, func(f intake.Field) bool { return o.IgnoresField(f.Name()) })
	}
	return err
}

func (r *rowReader) readJSON(line []byte) error {
	err := cmp.Or(r.decodeJSON(line), r.readQuotedBooleans())
	if r.from.Fingerprint != "" && r.encoding != "" && !strings.HasPrefix(r.encoding, source.UTF16) {
		return errRecodedExport
	} else if err == nil && len(r.reading.Scale) > 0 {
		return r.checkQuotedAmounts()
	}
	return err
}

// checkQuotedAmounts refuses a string such as "3.000" in a field that needs a scale, and so isn't written as live events are.
func (r *rowReader) checkQuotedAmounts() error {
	for _, f := range r.event.Fields {
		number, declared := r.defs.FieldNumber(f.Name())
		if _, scaled := r.reading.Source.Scale[source.Role(number)]; !declared || !scaled || f != intake.Text(f.Name(), f.Written()) {
			continue
		}
		if _, err := new(spelling.Column).Amount(f.Written()); errors.Is(err, spelling.ErrMarks) {
			return fmt.Errorf("field %q: %w; write it as a JSON number", f.Name(), spelling.ErrMarks)
		}
	}
	return nil
}

// undecodable is the error for text that isn't in the file's encoding. Loaded as it was mended, different keys would become one.
func (r *rowReader) undecodable() error {
	return fmt.Errorf("the row is not %s; if the whole file is in another encoding, pass it, as in --encoding windows-1252",
		cmp.Or(r.encoding, "UTF-8"))
}

func (r *rowReader) has(role source.Role) bool {
	switch role {
	case source.ID:
		return r.event.ID != ""
	case source.Type:
		return r.event.Type != ""
	case source.Time:
		return !r.event.Time.IsZero()
	case source.Arrived:
		return r.arrived != ""
	}
	return role >= 0 && slices.ContainsFunc(r.event.Fields, func(f intake.Field) bool { return f.Name() == r.defs.Fields[role].Name })
}

func (r *rowReader) readCell(c *column, cell string) error {
	if c.Role == source.Ignored {
		return nil
	} else if !utf8.ValidString(cell) || r.encoding != "" && strings.ContainsRune(cell, utf8.RuneError) {
		return r.undecodable()
	}
	value, err := c.value(cell)
	switch {
	case err != nil:
		return fmt.Errorf("column %q: %w", c.Name, err)
	case c.Role == source.Time:
		r.event.Time, err = r.times.Parse(value)
	case value == "":
	case c.Role == source.ID:
		r.event.ID = value
	case c.Role == source.Type:
		r.event.Type = value
	case c.Role == source.Hashed:
		r.from.Fingerprint = value
	case c.Role == source.Note:
		r.from.Note = value
	case c.Role == source.Arrived:
		r.arrived = value
	case c.Role == source.Imported:
		r.imported = value
	case c.Role == source.Unnamed:
		err = errors.New("a column without a name has a value; name it in the header")
	default:
		r.event.Fields = append(r.event.Fields, intake.Text(r.defs.Fields[c.Role].Name, value))
	}
	return err
}

// value undoes a table's way of writing a cell.
func (c *column) value(cell string) (string, error) {
	value, err := c.plain(cell)
	if err != nil {
		return value, err
	}
	return c.booleans.read(value, c.cells.Name)
}

func (c *column) plain(cell string) (string, error) {
	value, err := c.cells.Clean(cell)
	switch {
	case err != nil || c.Form >= source.Number:
		return value, err
	case c.amount:
		return c.cells.Amount(value)
	case c.cells.Exact && c.Role != source.Type:
		return c.cells.Key(value)
	}
	return strings.TrimSpace(value), nil
}

func (r *rowReader) scaleAmounts() {
	for i, f := range r.event.Fields {
		number, declared := r.defs.FieldNumber(f.Name())
		places := r.reading.Source.Scale[source.Role(number)]
		if !declared || places == 0 {
			continue
		}
		if amount, isNumber := intake.ParseDecimal(strings.TrimSpace(f.Written())); isNumber {
			r.event.Fields[i] = intake.Unusable(f.Name())
			if whole, fits := amount.Scaled(places).Int64(); fits {
				r.event.Fields[i] = intake.Int(f.Name(), whole)
			}
		}
	}
}
