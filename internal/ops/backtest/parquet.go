package backtest

import (
	"fmt"
	"io"
	"reflect"

	"github.com/parquet-go/parquet-go"
)

// A parquetOutput has a row group for each batch.
type parquetOutput struct{ writer *parquet.GenericWriter[any] }

// newParquetOutput makes its schema from a struct, since a parquet.Group would sort the columns by name.
func newParquetOutput(names, kept []string, out io.Writer) *parquetOutput {
	var fields []reflect.StructField
	add := func(of reflect.Type, tag string) {
		fields = append(fields, reflect.StructField{Name: fmt.Sprint("F", len(fields)), Type: of, Tag: reflect.StructTag(fmt.Sprintf("parquet:%q", tag))})
	}
	add(reflect.TypeFor[string](), names[0])
	add(reflect.TypeFor[int64](), names[1]+",timestamp(millisecond)")
	for _, name := range names[2:] {
		add(reflect.TypeFor[*int64](), name+",optional")
	}
	for _, name := range kept {
		add(reflect.TypeFor[*string](), name+",optional")
	}
	schema := parquet.NewSchema("reply", parquet.SchemaOf(reflect.New(reflect.StructOf(fields)).Interface()))
	return &parquetOutput{parquet.NewGenericWriter[any](out, schema, parquet.Compression(&parquet.Snappy))}
}

func (*parquetOutput) cellsPerBatch() int { return 1 << 21 }

func (o *parquetOutput) encode(b *batch) func() error {
	const rowsAtOnce = 256
	group := o.writer.BeginRowGroup()
	writers := group.ColumnWriters()
	columns := make([][]parquet.Value, len(writers))
	var err error
	flush := func() {
		for i, values := range columns {
			if err == nil {
				_, err = writers[i].WriteRowValues(values)
			}
			columns[i] = values[:0]
		}
	}
	put := func(column, level int, v parquet.Value) {
		columns[column] = append(columns[column], v.Level(0, level, column))
	}
	b.each(func(r *reply) {
		if len(columns[0]) == rowsAtOnce {
			flush()
		}
		put(0, 0, parquet.ByteArrayValue(r.id))
		put(1, 0, parquet.Int64Value(r.time))
		for i, c := range r.cells {
			if c.known {
				put(2+i, 1, parquet.Int64Value(c.value))
			} else {
				put(2+i, 0, parquet.NullValue())
			}
		}
		for i, value := range r.kept {
			if column := 2 + len(r.cells) + i; len(value.text) > 0 {
				put(column, 1, parquet.ByteArrayValue(value.text))
			} else {
				put(column, 0, parquet.NullValue())
			}
		}
	})
	flush()
	return func() error {
		if err == nil {
			_, err = group.Commit()
		}
		return err
	}
}

func (o *parquetOutput) close() error { return o.writer.Close() }
