package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/ops/export"
	"example.com/velocity/internal/ops/transfer"
	"example.com/velocity/internal/storage/vfs"
)

type exportCommand struct {
	What     string        `arg:"" enum:"events,buckets" help:"events: the event log. buckets: every feature's closed buckets."`
	Output   string        `short:"o" placeholder:"FILE" help:"Write to a file, which appears only once it is complete. The default is standard output."`
	Format   string        `enum:",jsonl,parquet" default:"" placeholder:"jsonl|parquet" help:"The default is parquet for a file named *.parquet, and otherwise jsonl."`
	IDPrefix string        `placeholder:"TEXT" help:"Only the events whose ids start with this, or only the buckets of their keys." env:"-"`
	Since    moment        `placeholder:"TIME" help:"Only the events that are dated from then on, in RFC 3339 or Unix milliseconds." env:"-"`
	Until    moment        `placeholder:"TIME" help:"Only the events that are dated before then." env:"-"`
	Arrived  bool          `help:"Add when each event was first logged, and whether it was imported. A backtest goes by both, and an import keeps them." env:"-"`
	Wait     time.Duration `default:"20s" help:"How long to keep asking when no replica of a shard answers."`
	JSON     bool          `help:"Print the summary on standard error as JSON."`
	clusterFlags
}

// A moment is a flag's time. It is zero if the flag is absent.
type moment struct{ time.Time }

func (m *moment) UnmarshalText(text []byte) (err error) {
	m.Time, err = admin.ParseMoment(string(text))
	return err
}

func (*exportCommand) Help() string {
	return `Identifiers come out hashed. An export that isn't complete exits with status 1.

Examples:

	velocity export events > events.jsonl
	velocity export events -o backup.parquet
	velocity export events --since 2027-01-05T13:00:00Z --until 2027-01-05T14:00:00Z
	velocity export buckets | grep card_auths_1h`
}

func (c *exportCommand) Run(ctx context.Context) error {
	if c.What != "events" && (c.Arrived || !c.Since.IsZero() || !c.Until.IsZero()) {
		return errors.New("--arrived, --since and --until are only for events")
	} else if !c.Until.IsZero() && !c.Since.Before(c.Until.Time) {
		return errors.New("--since must be before --until")
	}
	client, _, err := c.historyClient(ctx, current.ToRead, c.Wait)
	if err != nil {
		return err
	}
	options := export.Options{Client: client, Format: c.format(), Patience: c.Wait, IDPrefix: c.IDPrefix, Arrived: c.Arrived}
	options.Since, options.Until = c.Since.Time, c.Until.Time
	write := export.Events
	if c.What == "buckets" {
		write = export.Buckets
	}
	var summary export.Summary
	err = writeWhole(c.Output, func(out io.Writer) (err error) {
		summary, err = write(ctx, out, options)
		return err
	})
	if err != nil {
		return fmt.Errorf("the export is incomplete: %w", err)
	}
	return c.printSummary(summary)
}

func (c *exportCommand) format() export.Format {
	if c.Format == "" && filepath.Ext(c.Output) == ".parquet" {
		return export.Parquet
	}
	return export.Format(c.Format)
}

func (c *exportCommand) printSummary(summary export.Summary) error {
	asOf := summary.AsOf.Format(export.TimeLayout)
	if c.JSON {
		return json.NewEncoder(os.Stderr).Encode(struct {
			Rows    int64    `json:"rows"`
			AsOf    string   `json:"as_of"`
			Partial []string `json:"partial_features,omitempty"`
		}{summary.Rows, asOf, summary.Partial})
	}
	fmt.Fprintf(os.Stderr, "Exported %d %s as of %s.\n", summary.Rows, c.What, asOf)
	if summary.Blank {
		fmt.Fprintln(os.Stderr, "The output is empty. To restore it, pass --empty backup to import.")
	}
	if len(summary.Partial) > 0 {
		fmt.Fprintf(os.Stderr, "These features are flagged, so the export may lack part of their windows: %s. \"velocity status\" says why.\n", strings.Join(summary.Partial, ", "))
	}
	return nil
}

// historyClient returns the client through which import and export reach the cluster at --addr, and no other.
// It looks for a node that has a current map for as long as its patience lasts.
func (f *clusterFlags) historyClient(
	ctx context.Context, purpose current.Purpose, patience time.Duration,
) (history transfer.Client, view current.View, _ error) {
	client, err := f.admin()
	if err != nil {
		return history, view, err
	}
	client.Patience = patience
	history = transfer.Client{Addr: f.Addr, Call: client.Call, Patience: patience}
	if view, err = history.Cluster(ctx, purpose); err == nil {
		history.Addr, client.ClusterID = client.Addr(), func() string { return view.Map.ID }
	}
	return history, view, err
}

// writeWhole gives a file its name only if write succeeds, so a failed backup can't replace a good one.
func writeWhole(path string, write func(io.Writer) error) error {
	if path == "" || path == "-" {
		return write(os.Stdout)
	}
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a plain file; redirect standard output to it instead", path)
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".partial-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	if err := errors.Join(write(file), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return vfs.OS.SyncDir(filepath.Dir(path))
}
