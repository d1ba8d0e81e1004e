package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/ops/admin"
)

func (c *topCommand) runForFeature(ctx context.Context) error {
	if c.Field != "" {
		return errors.New("give a field or --feature, not both")
	}
	list, err := ask(ctx, &c.clusterFlags, func(client *admin.Client, ctx context.Context) (*admin.Highest, error) {
		return client.Highest(ctx, admin.HighestRequest{Feature: c.Feature, Over: c.Over, Limit: c.Limit})
	})
	if err != nil {
		return err
	}
	doubt := doubtAbout(list)
	if err := c.print(list, func() { printHighest(list, c.Over, doubt == nil) }); err != nil {
		return err
	}
	return doubt
}

// doubtAbout says why a list may lack a key.
func doubtAbout(list *admin.Highest) error {
	var reasons []string
	if len(list.Missing) > 0 {
		first := list.Missing[0]
		reasons = append(reasons, fmt.Sprintf("it leaves out shard %s (%s)", shardAndOthers(first.Shard, len(list.Missing)), first.Error))
	}
	if list.Status != answer.OK {
		reasons = append(reasons, fmt.Sprintf("the cluster may lack some of the window's events, so its values are %v (%v)", list.Status, list.Reason))
	}
	if list.LeftOut > 0 {
		reasons = append(reasons, fmt.Sprintf("keys that are being corrected, overflow or have no event in the log are left out (%d)", list.LeftOut))
	}
	if len(reasons) == 0 {
		return nil
	}
	return fmt.Errorf("the list may be incomplete: %s", strings.Join(reasons, "; "))
}

func printHighest(list *admin.Highest, over *int64, complete bool) {
	what := list.Feature
	if over != nil {
		what += fmt.Sprint(" over ", *over)
	}
	switch {
	case len(list.Keys) > 0:
	case complete:
		fmt.Printf("No key has a value of %s.\n", what)
		return
	default:
		return
	}
	fmt.Printf("The highest values of %s, as of %s:\n", what, timeText(time.UnixMilli(list.AsOfMS).UTC()))
	rows := [][]any{{"VALUE"}}
	for _, field := range list.By {
		rows[0] = append(rows[0], strings.ToUpper(field))
	}
	for _, k := range list.Keys {
		row := []any{k.Value}
		for _, text := range k.Key {
			row = append(row, joinTexts([]string{text}, " "))
		}
		rows = append(rows, row)
	}
	printTable(rows)
	if list.More {
		fmt.Println("More keys follow; raise --limit to see them.")
	}
}
