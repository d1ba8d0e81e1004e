package node

import (
	"cmp"
	"context"
	"errors"

	"example.com/velocity/internal/counters/audit"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/replica/explain"
	"example.com/velocity/internal/replica/inspect"
)

// mostSampledCopies bounds what one value reads, at about 1.5 GB.
const mostSampledCopies = 5000

// AuditSample recounts the values of so many keys through the log's index, and compares them with what the replica serves.
// The result counts values in place of buckets. Unlike Audit, it repairs nothing.
func (o Operator) AuditSample(ctx context.Context, id cluster.ShardID, keys int, asOf int64) (audit.Result, error) {
	var samples []inspect.Sample
	err := o.readLog(ctx, id, func(v inspect.View) (err error) {
		samples, err = v.Sample(ctx, keys, asOf)
		return err
	})
	result := audit.Result{Compared: map[string]int64{}}
	for _, sample := range samples {
		for i := 0; i < len(sample.Features) && err == nil; i++ {
			err = o.auditValue(ctx, id, sample, sample.Features[i], &result)
		}
	}
	return result, err
}

func (o Operator) auditValue(ctx context.Context, id cluster.ShardID, sample inspect.Sample, name string, result *audit.Result) error {
	figure, err := o.readFigure(ctx, id, name, sample.Query)
	if err != nil || figure.Unsure {
		return err
	}
	figure.MostCopies = mostSampledCopies
	report, err := o.recount(ctx, id, figure, explain.Page{Limit: 1})
	switch {
	case errors.Is(err, inspect.ErrTooManyEvents), err == nil && figure.Erasing && !report.Matches:
		return nil
	case err != nil:
		return err
	}
	result.Compared[name]++
	if !report.Matches {
		result.Note(audit.Difference{
			Feature: name, Key: sample.Key.String(), Start: report.WindowStart.UnixMilli(),
			Stored: *cmp.Or(report.Value, new(int64)), Recounted: *cmp.Or(report.Recounted, new(int64)),
		})
	}
	return nil
}
