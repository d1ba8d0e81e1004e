package export

import (
	"io"

	"github.com/parquet-go/parquet-go"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// A row group is built in memory, so its size bounds the export's.
var parquetOptions = []parquet.WriterOption{parquet.Compression(&parquet.Zstd), parquet.MaxRowsPerRowGroup(256 << 10)}

type bucketParquet struct {
	writer *parquet.GenericWriter[bucketRow]
}

func newBucketParquet(out io.Writer) encoder[bucketRow] {
	return bucketParquet{parquet.NewGenericWriter[bucketRow](out, parquetOptions...)}
}

func (p bucketParquet) write(b bucketRow) error {
	_, err := p.writer.Write([]bucketRow{b})
	return err
}

func (p bucketParquet) close() error { return p.writer.Close() }

// eventParquet writes events in the shape of their JSON: the fields are a group of optional columns.
type eventParquet struct {
	out        io.Writer
	writer     *parquet.GenericWriter[any] // nil until the first row, or the note in its place
	layout     *cluster.Map
	hasArrived bool

	id, eventType, time, arrived, imported, hashed, note int   // column numbers
	fields                                               []int // column numbers, by field number

	row    parquet.Row
	hashes [event.MaxFields][2 * event.HashSize]byte
}

// Definition levels.
const required, absent, present = 0, 0, 1

func newEventParquet(out io.Writer, m *cluster.Map, arrived bool) encoder[eventRow] {
	return &eventParquet{out: out, layout: m, hasArrived: arrived}
}

// begin makes the writer. onlyNote is for the file whose one row has no event.
func (p *eventParquet) begin(onlyNote bool) {
	schema := p.schema(onlyNote)
	column := func(path ...string) int {
		leaf, _ := schema.Lookup(path...) // one that it lacks isn't used
		return leaf.ColumnIndex
	}
	p.writer = parquet.NewGenericWriter[any](p.out, append([]parquet.WriterOption{schema}, parquetOptions...)...)
	p.id, p.eventType, p.time, p.hashed, p.note = column("id"), column("type"), column("time"), column("hashed"), column("export_note")
	p.arrived, p.imported = column("arrived"), column("imported")
	p.row = make(parquet.Row, len(schema.Columns()))
	for _, field := range p.layout.Features.Fields {
		p.fields = append(p.fields, column("fields", field.Name))
	}
}

func (p *eventParquet) schema(onlyNote bool) *parquet.Schema {
	fields := parquet.Group{}
	for _, field := range p.layout.Features.Fields {
		fields[field.Name] = parquet.Optional(parquet.String())
		if field.Type == feature.Integer {
			fields[field.Name] = parquet.Optional(parquet.Int(64))
		}
	}
	repetitive := parquet.Encoded(parquet.String(), &parquet.RLEDictionary)
	columns := parquet.Group{
		"id": parquet.String(), "type": repetitive, "time": parquet.Timestamp(parquet.Millisecond),
		"fields": fields, "hashed": repetitive, "export_note": parquet.Optional(parquet.String()),
	}
	if p.hasArrived {
		columns["arrived"] = parquet.Optional(parquet.Timestamp(parquet.Millisecond))
	}
	if p.hasArrived {
		columns["imported"] = parquet.Optional(parquet.Leaf(parquet.BooleanType))
	}
	if onlyNote {
		for _, name := range []string{"id", "type", "time"} {
			columns[name] = parquet.Optional(columns[name])
		}
	}
	return parquet.NewSchema("event", columns)
}

func (p *eventParquet) write(row eventRow) error {
	if p.writer == nil {
		p.begin(row.event == nil)
	}
	for column := range p.row {
		p.set(column, absent, parquet.NullValue())
	}
	p.set(p.hashed, required, parquet.ByteArrayValue([]byte(p.layout.Fingerprint)))
	if row.note != nil {
		p.set(p.note, present, parquet.ByteArrayValue(row.note))
	}
	if row.event != nil {
		p.setEvent(row.event)
	}
	_, err := p.writer.WriteRows([]parquet.Row{p.row})
	return err
}

func (p *eventParquet) set(column, level int, v parquet.Value) {
	p.row[column] = v.Level(0, level, column)
}

func (p *eventParquet) setEvent(e *event.Event) {
	p.set(p.id, required, parquet.ByteArrayValue(e.ID()))
	p.set(p.eventType, required, parquet.ByteArrayValue([]byte(p.layout.Features.Types[e.Type])))
	p.set(p.time, required, parquet.Int64Value(e.Time))
	if p.hasArrived {
		p.set(p.arrived, present, parquet.Int64Value(arrivalOf(e)))
	}
	if p.hasArrived {
		p.set(p.imported, present, parquet.BooleanValue(isImported(e)))
	}
	for number, column := range p.fields {
		switch field := uint8(number); {
		case e.Identifiers.Has(field):
			p.set(column, present, parquet.ByteArrayValue(appendHash(p.hashes[field][:0], e.Identifier(field))))
		case e.Integers.Has(field):
			p.set(column, present, parquet.Int64Value(e.Integer(field)))
		case e.Labels.Has(field):
			p.set(column, present, parquet.ByteArrayValue(e.Label(field)))
		}
	}
}

// noteInFooter is for the file without rows.
func (p *eventParquet) noteInFooter(note []byte) {
	p.begin(false)
	p.writer.SetKeyValueMetadata("hashed", p.layout.Fingerprint)
	p.writer.SetKeyValueMetadata("export_note", string(note))
}

func (p *eventParquet) close() error { return p.writer.Close() }
