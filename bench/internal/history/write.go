package history

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"
	"golang.org/x/sync/errgroup"
)

// parts is how many files a history is written as, side by side.
const parts = 8

// A History describes unsorted events, spread evenly over the span that ends now.
type History struct {
	Format string // jsonl, csv or parquet
	Events int
	Span   time.Duration
}

// Write writes the history to some files in dir, and syncs them, so that writing them back disturbs no measurement.
func (h History) Write(ctx context.Context, dir string) (paths []string, err error) {
	var group errgroup.Group
	end := time.Now().UTC()
	for part := range parts {
		path := filepath.Join(dir, fmt.Sprintf("history-%d.%s", part, h.Format))
		paths = append(paths, path)
		group.Go(func() error { return h.writeFile(ctx, path, (h.Events+part)/parts, end) })
	}
	return paths, group.Wait()
}

func (h History) writeFile(ctx context.Context, path string, events int, end time.Time) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	out := bufio.NewWriterSize(file, 1<<20)
	write, finish := h.encoder(out)
	for ; events > 0 && err == nil && ctx.Err() == nil; events-- {
		err = write(newEvent(end, h.Span))
	}
	return errors.Join(err, context.Cause(ctx), finish(), out.Flush(), file.Sync(), file.Close())
}

// encoder leaves errors in writing text to out's Flush. No value needs quoting.
func (h History) encoder(out *bufio.Writer) (write func(event) error, finish func() error) {
	if h.Format == "parquet" {
		return parquetEncoder(out)
	}
	appendLine := appendJSON
	if h.Format == "csv" {
		appendLine = appendCSV
		_, _ = out.WriteString("id,type,time," + strings.Join(fieldNames[:], ",") + "\n")
	}
	return func(e event) error {
		_, err := out.Write(appendLine(out.AvailableBuffer(), &e))
		return err
	}, out.Flush
}

func parquetEncoder(out io.Writer) (write func(event) error, finish func() error) {
	writer := parquet.NewGenericWriter[event](out, parquet.Compression(&parquet.Snappy), parquet.MaxRowsPerRowGroup(256<<10))
	return func(e event) error {
		_, err := writer.Write([]event{e})
		return err
	}, writer.Close
}

func appendCSV(dst []byte, e *event) []byte {
	dst = e.Time.AppendFormat(append(dst, e.ID+","+e.Type+","...), time.RFC3339Nano)
	for _, value := range e.fields() {
		dst = append(append(dst, ','), value...)
	}
	return append(dst, '\n')
}

func appendJSON(dst []byte, e *event) []byte {
	dst = e.Time.AppendFormat(append(dst, `{"id":"`+e.ID+`","type":"`+e.Type+`","time":"`...), time.RFC3339Nano)
	opening := `","fields":{"`
	for i, value := range e.fields() {
		if value != "" {
			dst, opening = append(dst, opening+fieldNames[i]+`":"`+value...), `","`
		}
	}
	return append(dst, "\"}}\n"...)
}
