package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/replica/explain"
)

// explainEvent runs explain --event, whose arguments are all of the form field=value.
func (c *explainCommand) explainEvent(ctx context.Context) error {
	if c.At != "" || c.Cursor != "" {
		return errors.New("--event takes neither --at nor --cursor, since it lists every copy and goes by the first one's arrival")
	}
	arguments := c.Key
	if c.Feature != "" {
		arguments = append([]string{c.Feature}, c.Key...)
	}
	fields, hashes, err := c.parseWith(arguments)
	if err != nil {
		return fmt.Errorf("--event takes no feature, but one of the event's identifiers: %w", err)
	}
	report, err := ask(ctx, &c.clusterFlags, func(client *admin.Client, ctx context.Context) (*admin.EventReport, error) {
		return client.ExplainEvent(ctx, admin.EventRequest{ID: c.Event, Fields: fields, Hashes: hashes})
	})
	if err != nil {
		hintAtHashes(fields)
		return err
	}
	return c.print(report, func() { printEventReport(report) })
}

func printEventReport(r *admin.EventReport) {
	fmt.Printf("The log has %s of %q with that identifier.\n", english.Plural(len(r.Copies), "copy", "copies"), r.ID)
	copies := [][]any{{"ARRIVED", "TIME", "TYPE", "FIELDS"}}
	for _, c := range r.Copies {
		arrived := timeText(c.Arrived)
		if c.Imported {
			arrived += " (imported)"
		}
		copies = append(copies, []any{arrived, timeText(c.Time), c.Type, fieldsText(c.Fields)})
	}
	printTable(copies)
	fmt.Printf("\nIts features as of %s, by today's rules:\n", timeText(r.Copies[0].Arrived))
	features := [][]any{{"FEATURE", "VALUE", "ITS REPLY"}}
	for _, f := range r.Features {
		switch {
		case f.Error != "":
			features = append(features, []any{f.Name, "unknown", f.Error})
		case f.Doubt != "":
			features = append(features, []any{f.Name, figureText(f.Value), "may have differed: " + doubtTexts[f.Doubt]})
		default:
			features = append(features, []any{f.Name, figureText(f.Value), "had this value"})
		}
	}
	printTable(features)
}

// fieldsText quotes every text, since a caller chose it.
func fieldsText(fields explain.Fields) string {
	if fields == nil {
		return "not found"
	}
	var words []string
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		words = append(words, fmt.Sprintf("%s=%#v", name, fields[name]))
	}
	return strings.Join(words, " ")
}
