// Velocity counts events in sliding windows for fraud scoring. This binary runs nodes and operates clusters.
//
// root.go lists the commands, and each has a file of its own. A command parses its flags, calls a package under internal, and
// prints the result:
//
//	serve, proxy             internal/server
//	dev, load, fault-test    internal/tools
//	the operators' commands  internal/ops, which calls any node of a running cluster
//
// docs/commands.md lists them for users, and docs/architecture.md is the place to start reading the code.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

// Exit codes other than 0.
const (
	exitFailed = 1
	exitUsage  = 2
)

func main() { os.Exit(run(os.Args[1:])) }

func run(args []string) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // a second signal ends the process at once

	if len(args) == 0 {
		args = []string{"--help"}
	}
	command, err := newParser(kong.BindTo(ctx, (*context.Context)(nil))).Parse(args)
	if err != nil {
		fmt.Fprintf(os.Stderr, "velocity: %v\nRun with --help for usage.\n", err)
		return exitUsage
	}
	if err := command.Run(); err != nil {
		fmt.Fprintln(os.Stderr, "velocity:", err)
		showUndeclared(err)
		return exitFailed
	}
	return 0
}
