package main

import (
	"context"
	"fmt"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"example.com/velocity/internal/admin"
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

func printFailures(what string, failures []admin.Failure) {
	var lines []string
	for _, f := range failures {
		lines = append(lines, fmt.Sprintf("%s: shard %s on %s: %s", what, admin.ShardName(f.Shard), f.Node, f.Error))
	}
	printSome(lines)
}

func milliseconds(n int64) time.Duration { return time.Duration(n) * time.Millisecond }
