package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"example.com/velocity/bench/internal/history"
	"example.com/velocity/bench/internal/results"
	"example.com/velocity/bench/internal/velocity"
)

const (
	day   = 24 * time.Hour
	month = 30 * day
)

// An importCase loads a history into an empty cluster.
type importCase struct {
	name, format string
	span         time.Duration // the last day's events count on all five keys, and most older ones on one
	besideLoad   bool
	alone        bool // as in a setup
	backfills    bool // a feature is added afterwards
}

var importCases = []importCase{
	{name: "import-jsonl", format: "jsonl", span: month},
	{name: "import-csv", format: "csv", span: month, backfills: true},
	{name: "import-alone", format: "csv", span: month, backfills: true, alone: true},
	{name: "import-parquet", format: "parquet", span: month},
	{name: "import-last-day", format: "csv", span: day},
	{name: "import-live", format: "csv", span: month, backfills: true, besideLoad: true},
}

// addedFeature counts every event of a month's history, nearly always on a key of its own.
const addedFeature = "  - { name: email_merchant_events_30d, events: [auth, login], by: [email, merchant], window: 30d }\n"

// A bulkRunner times imports, backfills and erasures.
type bulkRunner struct{ *subject }

func (s bulkRunner) imports(ctx context.Context) error {
	cards := s.cards
	defer func() { s.cards = cards }()
	s.cards = 0
	for _, c := range importCases {
		if len(s.Imports) > 0 && !slices.Contains(s.Imports, c.name) {
			continue
		}
		if err := s.replaceCluster(ctx, setup{state: young, alone: c.alone}); err != nil {
			return err
		}
		if err := s.importHistory(ctx, c); err != nil {
			return err
		}
	}
	return errors.Join(s.audit(ctx), s.removeCluster())
}

func (s bulkRunner) importHistory(ctx context.Context, c importCase) error {
	dir, err := os.MkdirTemp(s.scratch, "history")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	files, err := history.History{Format: c.format, Events: s.ImportEvents, Span: c.span}.Write(ctx, dir)
	if err != nil {
		return err
	}
	err = s.timeInBulk(ctx, c.name, c.besideLoad, append([]string{"import"}, files...))
	if err != nil || !c.backfills {
		return err
	}
	features, err := os.ReadFile(cmp.Or(s.Features, referenceFeatures))
	more := filepath.Join(dir, "features.yaml")
	if err := cmp.Or(err, os.WriteFile(more, append(features, addedFeature...), 0o600)); err != nil {
		return err
	}
	return s.timeInBulk(ctx, strings.Replace(c.name, "import", "backfill", 1), c.besideLoad, []string{"features", "apply", more})
}

const referenceFeatures = "../internal/model/feature/featurefile/tallowmere.yaml"

func (s bulkRunner) timeInBulk(ctx context.Context, name string, besideLoad bool, command []string) error {
	if !besideLoad {
		return s.timeCommand(ctx, name, command)
	}
	t := s.newTrial("beside-"+strings.TrimSuffix(name, "-live"), s.peak)
	t.actions = []velocity.Action{{Second: 1, Do: func(mark func(string)) error {
		mark("it begins")
		defer mark("it ends")
		return s.timeCommand(ctx, name, command)
	}}}
	return s.measurePrepared(ctx, t)
}

// timeCommand times one that goes through the history's events. It includes the recompute of what is still in memory at the end,
// so that no work is left out.
func (s bulkRunner) timeCommand(ctx context.Context, name string, command []string) error {
	before, err := s.cluster.Usage()
	if err != nil {
		return err
	}
	began := time.Now()
	run := &results.Run{System: s.Label, Version: s.version, Case: name, Command: command[:1], Nodes: len(s.cluster.Nodes)}
	run.Report, err = s.cluster.Report(ctx, command...)
	if err != nil {
		return err
	}
	report := struct{ Loaded int64 }{int64(s.ImportEvents)} // only an import's has it
	if err := json.Unmarshal(run.Report, &report); err != nil {
		return err
	}
	run.Marks = []results.Mark{{Second: time.Since(began).Seconds(), What: "acknowledged"}}
	if _, err := s.cluster.Report(ctx, "recompute"); err != nil {
		return err
	}
	run.Seconds = time.Since(began).Seconds()
	after, err := s.cluster.Usage()
	run.Offered, run.EventsPerSecond = float64(report.Loaded)/run.Marks[0].Second, float64(report.Loaded)/run.Seconds
	run.OKShare, run.Cost = float64(report.Loaded)/float64(s.ImportEvents), results.NewCost(before, after, report.Loaded)
	return errors.Join(err, s.record(run))
}
