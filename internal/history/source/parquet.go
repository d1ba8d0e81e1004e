package source

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/parquet-go/parquet-go"
)

// A parquetReader reads the columns of a batch side by side, and renders their values as text.
type parquetReader struct {
	table   *Table
	columns []*columnReader
	groups  []parquet.RowGroup // those not yet begun
	left    int64              // rows in the current group
	read    int64
}

type columnReader struct {
	name   string
	index  int
	render renderer
	values parquet.ColumnChunkValueReader
	buffer []parquet.Value
	bad    map[int]error // by row of the batch
}

func openParquet(raw countingFile, o Options) (_ rowReader, err error) {
	defer recoverDamage(&err)
	info, err := raw.file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return nil, errors.New("a Parquet file can't be read from a pipe; pass its path")
	}
	file, err := parquet.OpenFile(raw, info.Size(), parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true),
		parquet.ReadBufferSize(256<<10))
	if err != nil {
		return nil, fmt.Errorf("the Parquet file is incomplete or damaged: %w", err)
	}
	paths := file.Schema().Columns()
	names := make([]string, len(paths))
	for i, path := range paths {
		names[i] = path[0]
		if fold(path[0]) == "fields" {
			names[i] = strings.Join(path, ".")
		}
	}
	columns, err := o.columns(names)
	if err != nil {
		return nil, err
	}
	r := &parquetReader{table: &Table{Typed: true}, groups: file.RowGroups()}
	for i, column := range columns {
		if column.Role == Ignored {
			continue
		}
		leaf, _ := file.Schema().Lookup(paths[i]...)
		if leaf.MaxRepetitionLevel > 0 || strings.Join(paths[i], ".") != column.Name {
			return nil, fmt.Errorf("the column %q holds lists, maps or records, not one value a row", column.Name)
		}
		r.table.Columns = append(r.table.Columns, column)
		r.columns = append(r.columns, &columnReader{name: column.Name, index: i, render: rendererFor(leaf.Node.Type())})
	}
	return r, nil
}

func (r *parquetReader) next() (Batch, error) {
	for r.left <= 0 {
		if len(r.groups) == 0 {
			return Batch{}, io.EOF
		}
		r.begin(r.groups[0])
		r.groups = r.groups[1:]
	}
	rows, width := make([]Row, min(r.left, batchRows)), len(r.columns)
	texts, errs := make([][]string, width), make([]error, width)
	var wg sync.WaitGroup
	for i, column := range r.columns {
		wg.Go(func() { texts[i], errs[i] = column.read(len(rows)) })
	}
	wg.Wait()
	if err := errors.Join(errs...); err != nil {
		return Batch{}, fmt.Errorf("after row %d: %w", r.read, err)
	}
	cells := make([]string, 0, len(rows)*width)
	for i := range rows {
		for _, text := range texts {
			cells = append(cells, text[i])
		}
		rows[i] = Row{Number: r.read + int64(i) + 1, Cells: cells[i*width:]}
	}
	for _, column := range r.columns {
		for i, err := range column.bad {
			rows[i].Err = fmt.Errorf("%s: %w", column.name, err)
		}
	}
	r.read, r.left = r.read+int64(len(rows)), r.left-int64(len(rows))
	return Batch{r.table, slices.DeleteFunc(rows, func(row Row) bool { return !slices.ContainsFunc(row.Cells, hasText) })}, nil
}

func (r *parquetReader) begin(group parquet.RowGroup) {
	r.left = group.NumRows()
	for _, column := range r.columns {
		if column.values != nil {
			_ = column.values.Close() // it only gives buffers back
		}
		column.values = parquet.NewColumnChunkValueReader(group.ColumnChunks()[column.index])
	}
}

// read returns the next values as text. A null is empty.
func (c *columnReader) read(rows int) (cells []string, err error) {
	defer recoverDamage(&err)
	c.buffer, c.bad = slices.Grow(c.buffer[:0], rows), map[int]error{}
	text, ends := make([]byte, 0, 24*rows), make([]int, 0, rows)
	for len(ends) < rows {
		n, err := c.values.ReadValues(c.buffer[:rows-len(ends)])
		if n == 0 && err != nil {
			return nil, fmt.Errorf("the column %q is damaged: %v", c.name, err) //nolint:errorlint // an early io.EOF must not pass for the end
		}
		for _, value := range c.buffer[:n] {
			if !value.IsNull() {
				if text, err = c.render(text, value); err != nil {
					c.bad[len(ends)] = err
				}
			}
			ends = append(ends, len(text))
		}
	}
	all, start := string(text), 0
	cells = make([]string, rows)
	for i, end := range ends {
		cells[i], start = all[start:end], end
	}
	return cells, nil
}

// recoverDamage turns into an error the panic with which the Parquet library meets some damaged files.
func recoverDamage(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("the Parquet file is damaged: %v", cause)
	}
}
