// Deep gives a new cluster a share of Tallowmere's regular keys with their histories, by writing its base directly.
// The benchmark runs it; journal/deep-state.md has the method.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

func main() {
	var commands struct {
		Write writeCommand `cmd:"" help:"Put a base in place of the runs of a stopped cluster. Its log doesn't have those events."`
		Audit auditCommand `cmd:"" help:"Recount some of the keys that a run has created. Standard input is the run's report."`
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	command := kong.Parse(&commands, kong.BindTo(ctx, (*context.Context)(nil)))
	command.FatalIfErrorf(command.Run())
}
