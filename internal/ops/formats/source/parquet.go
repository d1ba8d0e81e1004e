package source

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
)

// A parquetReader reads the columns of a batch side by side, and renders their values as text.
type parquetReader struct {
	file    *countingFile
	table   *Table
	columns []*columnReader
	groups  []parquet.RowGroup // those not yet begun
	layouts []format.RowGroup  // as the footer describes them
	left    int64              // rows in the current group
	read    int64
	footer  []Row // the note of an export without rows, until it has been read
}

type columnReader struct {
	name     string
	index    int
	render   renderer
	optional int // how many parts of its path may be null
	values   chunkReader
	buffer   []parquet.Value
}

type chunkReader interface {
	parquet.ValueReader
	io.Closer
}

var errParquetPipe = errors.New("a Parquet file can't be read from a pipe; pass its path")

func openParquet(in io.Reader, read *atomic.Int64, o Options) (_ rowReader, err error) {
	defer recoverDamage(&err)
	raw, isFile := in.(*os.File)
	if !isFile {
		return nil, errParquetPipe
	}
	info, err := raw.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return nil, errParquetPipe
	}
	counted := &countingFile{file: raw, read: read}
	file, err := parquet.OpenFile(counted, info.Size(), parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true),
		parquet.ReadBufferSize(256<<10), codecs)
	if err == nil {
		err = checkRowCounts(file.Metadata())
	}
	if err != nil {
		return nil, fmt.Errorf("the Parquet file is incomplete or damaged: %w", err)
	}
	paths := file.Schema().Columns()
	names := make([]string, len(paths))
	for i, path := range paths {
		names[i] = path[0]
		if leaf, _ := file.Schema().Lookup(path...); leaf.MaxRepetitionLevel == 0 || fold(path[0]) == "fields" {
			names[i] = strings.Join(path, ".")
		}
	}
	columns, err := o.columns(names)
	if err != nil {
		return nil, err
	}
	leaves := slices.DeleteFunc(slices.Clone(file.Metadata().Schema), func(e format.SchemaElement) bool { return !e.Type.Valid })
	r := &parquetReader{file: counted, table: &Table{}, groups: file.RowGroups(), layouts: file.Metadata().RowGroups}
	for i, column := range columns {
		if column.Role == Ignored && o.keptAs(column.Name) < 0 {
			continue
		}
		leaf, _ := file.Schema().Lookup(paths[i]...)
		if leaf.MaxRepetitionLevel > 0 {
			return nil, fmt.Errorf("the column %q holds lists or maps, not one value a row", column.Name)
		}
		if err := cmp.Or(checkType(file.Metadata(), i, &leaves[i]), checkColumn(raw, file.Metadata(), i, &leaves[i], leaf.MaxDefinitionLevel)); err != nil {
			return nil, fmt.Errorf("the column %q %w", column.Name, err)
		}
		column.Form = formOf(leaf.Node.Type())
		if decimal, isDecimal := logicalType(leaf.Node.Type()).(*format.DecimalType); isDecimal {
			column.Places = int(decimal.Scale)
		}
		render := rendererFor(leaf.Node.Type(), o.Scale[column.Role])
		if leaf.Node.Type().Kind() == parquet.Int96 && int96IsUTC(file, column.Name) {
			render = renderUTCInt96
		}
		r.table.Columns = append(r.table.Columns, column)
		r.columns = append(r.columns, &columnReader{name: column.Name, index: i, optional: leaf.MaxDefinitionLevel, render: render})
	}
	r.footer = noteInFooter(file, r.table)
	return r, nil
}

func (r *parquetReader) next() (Batch, error) {
	if rows := r.footer; rows != nil {
		r.footer = nil
		return Batch{Table: r.table, Size: len(rows), Rows: func() []Row { return rows }}, nil
	}
	for r.left <= 0 {
		if len(r.groups) == 0 {
			return Batch{}, io.EOF
		}
		r.begin(r.groups[0], &r.layouts[0])
		r.groups, r.layouts = r.groups[1:], r.layouts[1:]
	}
	size, width := int(min(r.left, batchRows)), len(r.columns)
	columns, errs := make([]columnText, width), make([]error, width)
	var wg sync.WaitGroup
	for i, column := range r.columns {
		wg.Go(func() { columns[i], errs[i] = column.read(size) })
	}
	wg.Wait()
	if failure := r.file.failure.Load(); failure != nil {
		return Batch{}, *failure
	} else if err := errors.Join(errs...); err != nil {
		return Batch{}, fmt.Errorf("after row %d: %w", r.read, err)
	}
	first := r.read + 1
	r.read, r.left = r.read+int64(size), r.left-int64(size)
	return Batch{Table: r.table, Size: size, Rows: func() []Row { return transpose(columns, first, size) }}, nil
}

// A columnText is one column of a batch. A null is empty.
type columnText struct {
	text string
	ends []int         // of each cell, after a zero
	bad  map[int]error // by row of the batch
}

func transpose(columns []columnText, first int64, size int) []Row {
	rows, width := make([]Row, size), len(columns)
	cells := make([]string, size*width)
	for i := range rows {
		rows[i] = Row{Number: first + int64(i), Cells: cells[i*width:][:width]}
		for c := range columns {
			rows[i].Cells[c] = columns[c].text[columns[c].ends[i]:columns[c].ends[i+1]]
		}
	}
	for _, column := range columns {
		for i, err := range column.bad {
			rows[i].Err = err
		}
	}
	return slices.DeleteFunc(rows, func(row Row) bool { return !slices.ContainsFunc(row.Cells, hasText) })
}

func (r *parquetReader) begin(group parquet.RowGroup, layout *format.RowGroup) {
	r.left = group.NumRows()
	for _, column := range r.columns {
		if column.values != nil {
			_ = column.values.Close() // it only gives buffers back
		}
		chunk := &layout.Columns[column.index].MetaData
		if plain := openPlainInt96(r.file, chunk, column.optional); plain != nil {
			column.values = plain
		} else {
			column.values = withWideDeltas(parquet.NewColumnChunkValueReader(group.ColumnChunks()[column.index]), r.file, chunk, column.optional)
		}
	}
}

// read returns the next values as text.
func (c *columnReader) read(rows int) (_ columnText, err error) {
	defer recoverDamage(&err)
	c.buffer = slices.Grow(c.buffer[:0], rows)
	text, ends, bad := make([]byte, 0, 24*rows), make([]int, 1, rows+1), map[int]error{}
	for row := 0; row < rows; {
		n, err := c.values.ReadValues(c.buffer[:rows-row])
		if n == 0 && err != nil {
			return columnText{}, fmt.Errorf("the column %q is damaged: %v", c.name, err) //nolint:errorlint // an early io.EOF must not pass for the end
		}
		for _, value := range c.buffer[:n] {
			if !value.IsNull() {
				if text, err = c.render(text, value); err != nil {
					bad[row] = fmt.Errorf("%s: %w", c.name, err)
				}
			}
			ends, row = append(ends, len(text)), row+1
		}
	}
	return columnText{string(text), ends, bad}, nil
}

// recoverDamage turns into an error the panic with which the Parquet library meets some damaged files.
func recoverDamage(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("the Parquet file is damaged: %v", cause)
	}
}
