package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/replica/inspect"
)

type topCommand struct {
	clusterFlags
	reportFlags
	Field   string `arg:"" optional:"" help:"Show only the keys that have this field."`
	Limit   int    `help:"How many keys to show: 5 of each kind by default, up to 100. With --feature, 20 by default, up to 1000." placeholder:"N" env:"-"`
	Feature string `help:"Show the keys with the highest values of this feature, over its whole window." placeholder:"NAME" env:"-"`
	Over    *int64 `help:"With --feature, show only values above this." placeholder:"N" env:"-"`
}

func (*topCommand) Help() string {
	return `Shows the keys with the most events in the last five seconds, and a few of those events' ids. An identifier is shown as the hash that exports have, so look up an id in your own records to learn it. Needs the role "read". Exits 1 if some shard didn't answer.

With --feature, shows the keys with the highest values of that feature now. "velocity explain --hash" takes their hashes. That needs the role "admin", and also exits 1 if the list may lack a key for any other reason.

Examples:

	velocity top
	velocity top ip --limit 20 --json
	velocity top --feature device_events_24h --over 100`
}

func (c *topCommand) Run(ctx context.Context) error {
	if c.Feature != "" {
		return c.runForFeature(ctx)
	} else if c.Over != nil {
		return errors.New("--over needs --feature")
	}
	top, err := ask(ctx, &c.clusterFlags, func(client *admin.Client, ctx context.Context) (*admin.Top, error) {
		return client.Top(ctx, inspect.BusyQuery{Field: c.Field, Limit: c.Limit})
	})
	if err != nil {
		return err
	}
	if err := c.print(top, func() { printTop(top) }); err != nil || len(top.Missing) == 0 {
		return err
	}
	return fmt.Errorf(`that leaves out shard %s, for which no replica answered; see "velocity status"`, shardAndOthers(top.Missing[0], len(top.Missing)))
}

func printTop(top *admin.Top) {
	if len(top.Keys) == 0 {
		fmt.Printf("No key was busy in the last %v.\n", milliseconds(top.OverMS))
		return
	}
	fmt.Printf("The busiest keys of the last %v:\n", milliseconds(top.OverMS))
	rows := [][]any{{"KIND", "KEY", "EVENTS/S", "EVENT IDS"}}
	for _, k := range slices.Concat(groupBy(top.Keys, func(k inspect.BusyKey) string { return k.Kind() })...) {
		rows = append(rows, []any{k.Kind(), joinTexts(k.Key, "|"), fmt.Sprintf("%.1f", k.PerSecond), joinTexts(k.IDs, " ")})
	}
	printTable(rows)
}

// joinTexts quotes those that aren't plain, since callers chose them.
func joinTexts(texts []string, between string) string {
	var shown []string
	for _, text := range texts {
		if quoted := strconv.Quote(text); len(quoted) > len(text)+2 || strings.Contains(text, between) {
			text = quoted
		}
		shown = append(shown, text)
	}
	return strings.Join(shown, between)
}
