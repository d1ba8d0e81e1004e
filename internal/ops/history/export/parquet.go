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
	writer *parquet.GenericWriter[any]
	layout *cluster.Map

	id, eventType, time, hashed int   // column numbers
	fields                      []int // column numbers, by field number
	noteColumn                  int
	note                        []byte // until the first row has it

	row    parquet.Row
	hashes [event.MaxFields][2 * event.HashSize]byte
}

func newEventParquet(out io.Writer, m *cluster.Map, note []byte) encoder[*event.Event] {
	schema := eventSchema(m.Features)
	column := func(path ...string) int {
		leaf, _ := schema.Lookup(path...) // the schema has them all
		return leaf.ColumnIndex
	}
	p := &eventParquet{
		writer: parquet.NewGenericWriter[any](out, append([]parquet.WriterOption{schema}, parquetOptions...)...),
		layout: m, id: column("id"), eventType: column("type"), time: column("time"), hashed: column("hashed"),
		noteColumn: column("export_note"), note: note, row: make(parquet.Row, len(schema.Columns())),
	}
	for _, field := range m.Features.Fields {
		p.fields = append(p.fields, column("fields", field.Name))
	}
	return p
}

func eventSchema(defs *feature.Set) *parquet.Schema {
	fields := parquet.Group{}
	for _, field := range defs.Fields {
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
	return parquet.NewSchema("event", columns)
}

func (p *eventParquet) write(e *event.Event) error {
	const required, present = 0, 1 // definition levels
	set := func(column, level int, v parquet.Value) { p.row[column] = v.Level(0, level, column) }
	set(p.id, required, parquet.ByteArrayValue(e.ID()))
	set(p.eventType, required, parquet.ByteArrayValue([]byte(p.layout.Features.Types[e.Type])))
	set(p.time, required, parquet.Int64Value(e.Time))
	set(p.hashed, required, parquet.ByteArrayValue([]byte(p.layout.Fingerprint)))
	if p.note != nil {
		set(p.noteColumn, present, parquet.ByteArrayValue(p.note))
		p.note = nil
	} else {
		set(p.noteColumn, 0, parquet.NullValue())
	}
	for number, column := range p.fields {
		switch field := uint8(number); {
		case e.Identifiers.Has(field):
			set(column, present, parquet.ByteArrayValue(appendHash(p.hashes[field][:0], e.Identifier(field))))
		case e.Integers.Has(field):
			set(column, present, parquet.Int64Value(e.Integer(field)))
		case e.Labels.Has(field):
			set(column, present, parquet.ByteArrayValue(e.Label(field)))
		default:
			set(column, 0, parquet.NullValue())
		}
	}
	_, err := p.writer.WriteRows([]parquet.Row{p.row})
	return err
}

func (p *eventParquet) close() error { return p.writer.Close() }
