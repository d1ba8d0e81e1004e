package main

import (
	"context"
	"fmt"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize/english"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/ops/admin"
)

// longList is how many lines of a list a person is shown. The JSON has them all.
const longList = 10

// ask fetches one report from the admin API.
func ask[T any](ctx context.Context, flags *clusterFlags, report func(*admin.Client, context.Context) (*T, error)) (*T, error) {
	client, err := flags.admin()
	if err != nil {
		return nil, err
	}
	return report(client, ctx)
}

// printTable prints an empty line, and then aligned columns.
func printTable(rows [][]any) {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table)
	for _, row := range rows {
		fmt.Fprintf(table, strings.Repeat("%v\t", len(row)-1)+"%v\n", row...)
	}
	_ = table.Flush() // as for fmt.Print
}

// printSome prints an empty line and the start of a list, unless that is empty.
func printSome(lines []string) {
	if len(lines) > longList {
		lines = append(lines[:longList:longList], fmt.Sprintf("and %d more", len(lines)-longList))
	}
	if len(lines) > 0 {
		fmt.Printf("\n%s\n", strings.Join(lines, "\n"))
	}
}

// printFailures gives one line to all the shards that failed on a node for one reason.
func printFailures(what string, failures []admin.Failure) {
	var lines []string
	for _, alike := range groupBy(failures, func(f admin.Failure) string { return f.Node + f.Error }) {
		first := alike[0]
		lines = append(lines, fmt.Sprintf("%s on %s, shard %s: %s",
			what, first.Node, shardAndOthers(first.Shard, len(alike)), first.Error))
	}
	printSome(lines)
}

// groupBy gathers the items that have the same key, in the order of their first appearance.
func groupBy[T any](items []T, key func(T) string) (groups [][]T) {
	positions := map[string]int{}
	for _, item := range items {
		position, seen := positions[key(item)]
		if !seen {
			position, positions[key(item)], groups = len(groups), len(groups), append(groups, nil)
		}
		groups[position] = append(groups[position], item)
	}
	return groups
}

func shardAndOthers(first cluster.ShardID, total int) string {
	if total == 1 {
		return admin.ShardName(first)
	}
	return fmt.Sprintf("%s and %d more", admin.ShardName(first), total-1)
}

func milliseconds(n int64) time.Duration { return time.Duration(n) * time.Millisecond }

func replicasOfShards(replicas, shards int) string {
	return english.Plural(replicas, "replica", "") + " of " + english.Plural(shards, "shard", "")
}
