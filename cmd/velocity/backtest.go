package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/dustin/go-humanize/english"

	"example.com/velocity/internal/ops/backtest"
	"example.com/velocity/internal/ops/importer"
)

type backtestCommand struct {
	Files    []string `arg:"" name:"file" help:"JSON Lines, CSV or Parquet, as for import."`
	Features string   `required:"" placeholder:"FILE" help:"The feature file."`
	Output   string   `required:"" short:"o" placeholder:"FILE" help:"A file named *.jsonl, *.csv or *.parquet, which appears only once it is complete. - is standard output."`
	Keep     []string `placeholder:"COLUMN" help:"Copy these columns of the input to the output. They need not be declared." env:"-"`
	Window   []string `placeholder:"NAME=FEATURE,FROM[,TO]" sep:"none" help:"Add a column for a window that each call would have chosen." env:"-"`
	TempDir  string   `placeholder:"DIR" help:"Where to sort. The default is the output's folder."`
	readingFlags
}

func (*backtestCommand) Help() string {
	return `Each row of the input gives one with its id, its time and a column for each feature: the reply that it would have had, if
the rows had been sent one by one. They count in order of the column arrived, or else of time.

Examples:

	velocity backtest --features features.yaml -o training.parquet --keep is_fraud history.csv
	velocity backtest --features new-rule.yaml -o replies.csv --column received_at=arrived 2027-*.jsonl.gz`
}

func (c *backtestCommand) Run(ctx context.Context) (err error) {
	test := &backtest.Backtest{Files: c.Files, TempDir: cmp.Or(c.TempDir, filepath.Dir(c.Output))}
	if _, test.Features, err = (&featureFileFlags{File: c.Features}).read(); err != nil {
		return err
	} else if test.Format, err = backtest.FormatOf(c.Output); err != nil {
		return err
	} else if test.Reading, err = c.reading(); err != nil {
		return err
	}
	test.Reading.Source.Keep = c.Keep
	for _, text := range c.Window {
		w, err := backtest.ParseWindow(text, test.Features)
		if err != nil {
			return err
		}
		test.Windows = append(test.Windows, w)
	}
	existing, _ := os.Stat(c.Output) // a file that isn't there is the same as no other
	for _, path := range c.Files {
		if input, _ := os.Stat(path); os.SameFile(existing, input) {
			return fmt.Errorf("the output would overwrite the input %s", path)
		}
	}
	began := time.Now()
	var report importer.Report
	err = writeWhole(c.Output, func(out io.Writer) (err error) {
		defer showProgress(test, began)()
		report, err = test.Run(ctx, out)
		return err
	})
	if err != nil && ctx.Err() != nil {
		return errors.New("the backtest was interrupted")
	} else if err != nil {
		return err
	}
	took := time.Since(began)
	fmt.Fprintf(os.Stderr, "Wrote %s (%s, %.0f rows/s).\n",
		english.Plural(int(report.Rows), "row", ""), took.Round(time.Millisecond), float64(report.Rows)/took.Seconds())
	warnOfMissingLineEnd(report.NoLastLineEnd...)
	if report.DroppedType > 0 {
		fmt.Fprintf(os.Stderr, "%d got no values, as no feature names their event type.\n", report.DroppedType)
	}
	if rows := test.Imported(); rows > 0 {
		fmt.Fprintf(os.Stderr, "%d got no values, as they were imported, or arrived more than id_memory after their time.\n", rows)
	}
	if rows := test.Unsupported(); rows > 0 {
		fmt.Fprintf(os.Stderr, "%d got no values, as they arrived after %s, and the export may lack other events from then on.\n",
			rows, time.UnixMilli(report.WholeUntil).UTC().Format(time.RFC3339Nano))
	}
	if report.Incomplete > 0 {
		fmt.Fprintf(os.Stderr, "%d had a bad value, so the features that need it are null there. The first is %s\n", report.Incomplete, report.Examples[0])
	}
	return nil
}

// showProgress prints a line each second.
func showProgress(test *backtest.Backtest, began time.Time) (stop func()) {
	done := make(chan struct{})
	go func() {
		for ticks := time.Tick(time.Second); ; {
			select {
			case <-ticks:
				line, share := test.Progress()
				if share > 0 {
					line += fmt.Sprintf(", %.0f%% done", 100*share)
				}
				fmt.Fprintf(os.Stderr, "%s: %s\n", time.Since(began).Round(time.Second), line)
			case <-done:
				return
			}
		}
	}()
	return func() { done <- struct{}{} }
}
