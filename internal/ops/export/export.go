// Package export writes a cluster's event log or closed buckets, taking each shard from one replica.
package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/velocity/internal/counters/audit"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/ops/rpc"
	"example.com/velocity/internal/ops/transfer"
)

// A Format is a kind of output file.
type Format string

// The formats.
const (
	JSONLines Format = "jsonl"
	Parquet   Format = "parquet"
)

const retryPause = 500 * time.Millisecond

// Options say where an export comes from and how it is written.
type Options struct {
	Client   transfer.Client
	Format   Format
	Patience time.Duration // how long to keep asking when no replica of a shard answers
	// IDPrefix, unless it is empty, selects the events whose ids start with it, or the buckets of their keys.
	IDPrefix string
	// Since and Until, unless they are zero, select the events that are dated from the one and before the other.
	Since, Until time.Time
	// Arrived adds a column that says when each copy was first logged.
	Arrived bool
}

// isSelection reports that an export of events may leave some out, so that it is no backup.
func (o Options) isSelection() bool {
	return o.IDPrefix != "" || !o.Since.IsZero() || !o.Until.IsZero()
}

func (o Options) selectsTime(millis int64) bool {
	at := time.UnixMilli(millis)
	return !at.Before(o.Since) && (o.Until.IsZero() || at.Before(o.Until))
}

// A Summary describes a complete export.
type Summary struct {
	Rows int64
	AsOf time.Time // the export holds every event that was acknowledged by then
	// Partial names the features whose windows the log doesn't cover, or may not yet.
	Partial []string
	Blank   bool // the output of events is empty, so that nothing shows whose it is
}

// An encoder writes rows in one format. Its output is complete after close.
type encoder[Row any] interface {
	write(Row) error
	close() error
}

// Events writes one row for each distinct copy in the event log. The first and the last also have a note of what the log
// lacks, and of erasures. After an error, the output is incomplete.
func Events(ctx context.Context, out io.Writer, o Options) (Summary, error) {
	x, err := start(ctx, o)
	if err != nil {
		return Summary{}, err
	}
	x.layout, err = o.Client.WithTombstones(ctx, x.layout)
	if err != nil {
		return x.summary, err
	}
	expired, err := x.anyExpired(ctx, o.Client)
	if err != nil {
		return x.summary, err
	}
	carriedUntil, err := x.carriedUntil(ctx, o.Client, expired)
	if err != nil {
		return x.summary, err
	}
	rows := notedRows{rows: newEventLines(out, x.layout, o.Arrived), defs: x.layout.Features}
	rows.note = transfer.NewExportNote(x.layout, x.summary.AsOf.UnixMilli(), expired)
	rows.note.AddLackOfOthers(x.layout)
	rows.note.Selection = o.isSelection()
	if o.Arrived && !rows.note.DefaultIDMemory {
		rows.note.IDMemory = x.layout.Features.IDMemory
	}
	if o.Format == Parquet {
		rows.rows = newEventParquet(out, x.layout, o.Arrived)
	}
	write := func(e *event.Event) error {
		if !transfer.Describes(x.layout.Features, e) {
			return errFeaturesChanged
		}
		x.summary.Rows++
		return rows.add(e)
	}
	distinct := newDeduper(copiesInMemory, write)
	distinct.earliest = o.Arrived
	defer distinct.discard()
	wholeUntil := x.summary.AsOf.UnixMilli()
	add := inTurn(x, func(e *event.Event) error {
		if o.selectsTime(e.Time) {
			return distinct.add(e)
		} else if o.Arrived && !time.UnixMilli(e.Time).Before(o.Since) {
			wholeUntil = min(wholeUntil, max(arrivalOf(e)-1, 1))
		}
		return nil
	})
	err = x.eachShard(ctx, func(ctx context.Context, shard cluster.ShardID) error {
		return x.fromOneReplica(ctx, shard, func(from transfer.Replica) error {
			if err := o.Client.Events(ctx, from, x.selection, add); err != nil || expired {
				return err
			}
			return checkNoneExpired(ctx, o.Client, from)
		})
	})
	if err == nil {
		err = distinct.finish()
	}
	if err != nil {
		return x.summary, err
	}
	end, err := x.checkOneMoment(ctx, o.Client)
	if err != nil {
		return x.summary, err
	}
	rows.note.AddGapsOf(end.Map, end.Clock.Millis(), expired) // events have gone on expiring, and imports may have left gaps
	rows.note.BeganAt, rows.note.Lifetimes = x.layout.Features.BeganAt, x.lifetimes(end, carriedUntil)
	rows.note.SoundLifetimes = len(rows.note.Lifetimes) > 0
	if o.isSelection() {
		rows.note.WholeUntil = wholeUntil
	}
	x.summary.Blank = x.summary.Rows == 0 && x.layout.Erased.Count == 0 && o.Format != Parquet && !o.isSelection()
	return x.summary, rows.finish()
}

// Buckets recomputes each shard, and writes the buckets that are closed and in their window as of one moment.
// After an error, the output is incomplete.
func Buckets(ctx context.Context, out io.Writer, o Options) (Summary, error) {
	x, err := start(ctx, o)
	if err != nil {
		return Summary{}, err
	}
	if err := x.checkOneSet(x.layout); err != nil { // shards may differ already
		return x.summary, err
	}
	rows := newBucketLines(out)
	if o.Format == Parquet {
		rows = newBucketParquet(out)
	}
	keys, err := x.selectKeys(ctx, o)
	if err != nil {
		return x.summary, err
	}
	x.width = len(x.layout.Shards) // a replica keeps the buckets of a past moment only once it has begun to read them
	err = x.eachShard(ctx, func(ctx context.Context, shard cluster.ShardID) error {
		if keys != nil && keys[shard] == nil {
			return nil
		}
		written := false
		return x.fromOneReplica(ctx, shard, func(from transfer.Replica) error {
			err := o.Client.Buckets(ctx, from, x.summary.AsOf.UnixMilli(), keys[shard], inTurn(x, func(b audit.Bucket) error {
				x.summary.Rows++
				written = true
				return rows.write(newBucketRow(b))
			}))
			if written {
				return rpc.Refuse(err) // another replica would repeat what is written already
			}
			return err
		})
	})
	if err != nil {
		return x.summary, err
	}
	if end, err := x.checkOneMoment(ctx, o.Client); err != nil {
		return x.summary, err
	} else if err := x.checkOneSet(end.Map); err != nil {
		return x.summary, err
	}
	return x.summary, rows.close()
}

type bucketRow struct {
	Feature string `parquet:"feature,dict"`
	Key     string `parquet:"key"`
	Start   int64  `parquet:"start,timestamp(millisecond)"`
	Value   *int64 `parquet:"value"` // nil for a sum that overflows
}

func newBucketRow(b audit.Bucket) bucketRow {
	row := bucketRow{Feature: b.Feature, Key: joinKey(b.Key), Start: b.Start}
	if !b.Overflow {
		row.Value = &b.Value
	}
	return row
}

var keyEscaper = strings.NewReplacer(`\`, `\\`, `|`, `\|`)

// joinKey writes a key of several fields as one text, in which no label can pose as two.
func joinKey(parts []string) string {
	if len(parts) > 1 {
		for i, part := range parts {
			parts[i] = keyEscaper.Replace(part)
		}
	}
	return strings.Join(parts, "|")
}

type exporter struct {
	patience  time.Duration
	layout    *cluster.Map
	selection transfer.Selection
	width     int // how many shards are read at once

	mu       sync.Mutex // held to write a row, too
	failures map[cluster.NodeID]int
	summary  Summary
}

func start(ctx context.Context, o Options) (*exporter, error) {
	view, err := o.Client.Cluster(ctx, current.ToRead)
	if err != nil {
		return nil, err
	}
	summary := Summary{AsOf: view.Clock.Now().Truncate(time.Millisecond)}
	replaced := mayBeReplaced(ctx, o, view.Map, summary.AsOf.UnixMilli())
	for _, f := range view.Map.Features.Features {
		if asOf := summary.AsOf.UnixMilli(); replaced || !f.Whole(asOf) || view.Map.Coverage.HasUntil(f.VouchedFrom(asOf)) != region.Whole {
			summary.Partial = append(summary.Partial, f.Name)
		}
	}
	x := &exporter{patience: o.Patience, layout: view.Map, width: 1, failures: map[cluster.NodeID]int{}, summary: summary}
	// New definitions and erased keys move a copy's home. It may then have two, or none if it was being forwarded at the time.
	// An accepted risk, which leads to new definitions too, may have lost it.
	defs := view.Map.LatestFeatures()
	x.selection = transfer.Selection{IDPrefix: o.IDPrefix, Guests: defs.Version > 1 || view.Map.Erased.Count > 0, RenewedIn: defs.RenewedIn}
	x.selection.Arrived, x.selection.Guests = o.Arrived, x.selection.Guests || o.Arrived
	if o.IDPrefix != "" { // the replicas then have much to search, and little to send
		x.width = len(view.Map.Nodes)
	}
	return x, nil
}

// mayBeReplaced reports that a standby may have been promoted while the cluster was down, or since its lease ended.
func mayBeReplaced(ctx context.Context, o Options, m *cluster.Map, asOf int64) bool {
	if !m.Coverage.MayBeReplaced() && m.Coverage.Lease.URL == "" {
		return false
	}
	uptime, err := transfer.NewSender(o.Client, m, m.Fingerprint, time.Second).Uptime(ctx)
	return err != nil || len(uptime.Unchecked(&m.Coverage)) > 0 || uptime.LeaseEnd(&m.Coverage) <= asOf
}

// eachShard stops at the first error.
func (x *exporter) eachShard(ctx context.Context, read func(context.Context, cluster.ShardID) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(x.width)
	for _, shard := range x.layout.Shards {
		group.Go(func() error { return read(ctx, shard.ID) })
	}
	return group.Wait()
}

// inTurn lets one shard's reader at a time call write, whose errors no other replica can mend.
func inTurn[Row any](x *exporter, write func(Row) error) func(Row) error {
	return func(row Row) error {
		x.mu.Lock()
		defer x.mu.Unlock()
		return rpc.Refuse(write(row))
	}
}

// fromOneReplica calls read with the shard's replicas until one succeeds, starting with the nodes that failed least.
func (x *exporter) fromOneReplica(ctx context.Context, shard cluster.ShardID, read func(transfer.Replica) error) error {
	seats := slices.Clone(x.layout.Shard(shard).Seats)
	x.mu.Lock()
	slices.SortStableFunc(seats, func(a, b cluster.NodeID) int { return cmp.Compare(x.failures[a], x.failures[b]) })
	x.mu.Unlock()
	retry := rpc.Retry{Patience: x.patience, Pause: retryPause, Varies: true}
	return retry.Do(ctx, func() error {
		var reasons []error
		for _, node := range seats {
			err := read(transfer.Replica{Shard: shard, Node: node})
			if err == nil || ctx.Err() != nil {
				return err
			}
			err = fmt.Errorf("shard %d on %s: %w", shard, x.layout.Node(node).Name, err)
			if retry.StopsAt(err) {
				return err
			}
			x.mu.Lock()
			x.failures[node]++
			x.mu.Unlock()
			reasons = append(reasons, err)
		}
		return fmt.Errorf("no replica of shard %d could be read:\n%w", shard, errors.Join(reasons...))
	})
}
