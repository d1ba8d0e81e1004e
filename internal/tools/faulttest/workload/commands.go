package workload

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"time"

	"example.com/velocity/internal/tools/faulttest/record"
)

func (t *Target) command(ctx context.Context, addrs []string, args ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, t.Binary, args...)
	command.Args = append(command.Args, "--addr", strings.Join(addrs, ","))
	if t.CAFile != "" {
		command.Args = append(command.Args, "--ca", t.CAFile)
	}
	command.Env = append(os.Environ(), "VELOCITY_TOKEN="+t.Token)
	return command
}

// Command runs a velocity command against a node, and returns its output.
func (t *Target) Command(ctx context.Context, node string, args ...string) ([]byte, error) {
	command := t.command(ctx, []string{t.node(node).Addr}, args...)
	var output, complaints bytes.Buffer
	command.Stdout, command.Stderr = &output, &complaints
	if err := command.Run(); err != nil {
		const shown = 600
		end := output.Bytes()[max(0, output.Len()-shown):]
		return nil, fmt.Errorf("velocity %s: %w: %.*s\n%s",
			strings.Join(args, " "), err, shown, bytes.TrimSpace(complaints.Bytes()), end)
	}
	return output.Bytes(), nil
}

// recomputeOften keeps recomputes running, so that faults interrupt some. Their failures are therefore expected.
func (w *Workload) recomputeOften(ctx context.Context) {
	const longestGap, longestRun = 3 * time.Second, 10 * time.Second
	for record.Sleep(ctx, rand.N(longestGap)) == nil {
		limited, cancel := context.WithTimeout(ctx, longestRun)
		_, _ = w.target.Command(limited, w.target.anyOperator(), "recompute")
		cancel()
	}
}

// Audit runs the audit, and fails unless it is clean.
func (w *Workload) Audit(ctx context.Context) error {
	_, err := w.target.Command(ctx, w.target.Nodes[0].Name, "audit")
	return err
}

// export runs an export command, and visits each of its rows. A shared cluster is asked only for this run's.
func export[Row any](ctx context.Context, w *Workload, what string, visit func(Row)) error {
	t, args := &w.target, []string{"export", what}
	if !t.Exclusive {
		args = append(args, "--id-prefix", w.generator.prefix())
	}
	output, err := t.Command(ctx, t.Nodes[0].Name, args...)
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(output))
	decoder.UseNumber()
	for {
		var row Row
		if err := decoder.Decode(&row); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("reading export %s: %w", what, err)
		}
		visit(row)
	}
}

// exportEvents returns this run's part of the log.
func (w *Workload) exportEvents(ctx context.Context) (events []record.Event, err error) {
	type row struct {
		ID, Type string
		Time     time.Time
		Fields   map[string]any
	}
	err = export(ctx, w, "events", func(r row) {
		e := record.Event{ID: r.ID, Type: r.Type, Time: r.Time.UnixMilli(), Fields: map[string]string{}}
		for name, value := range r.Fields {
			e.Fields[name] = fmt.Sprint(value)
		}
		events = append(events, e)
	})
	return events, err
}

// exportBuckets returns the buckets of this run's keys.
func (w *Workload) exportBuckets(ctx context.Context) (buckets []record.Bucket, err error) {
	type row struct {
		Feature, Key string
		Start        time.Time
		Value        int64
	}
	err = export(ctx, w, "buckets", func(r row) {
		buckets = append(buckets, record.Bucket{Feature: r.Feature, Key: r.Key, Start: r.Start.UnixMilli(), Value: r.Value})
	})
	return buckets, err
}

// anyOperator picks a node for a command. In a large cluster that is always the first, as it connects to every replica.
func (t *Target) anyOperator() string {
	if len(t.Nodes) > maxEntries {
		return t.Nodes[0].Name
	}
	return t.Nodes[rand.N(len(t.Nodes))].Name
}
