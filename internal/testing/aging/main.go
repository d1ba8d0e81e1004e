// Aging gives a cluster months of live traffic in minutes, and later checks that it still has all of it.
// The benchmark runs it; bench/README.md says how.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"example.com/velocity/internal/tools/load/driver"
	"example.com/velocity/internal/tools/load/traffic"
	"example.com/velocity/internal/transport/security"
)

// A target is a cluster, and the record of its history.
type target struct {
	Addr      string `required:"" help:"Any node."`
	CA        string `name:"ca" help:"The authority's certificate, if the cluster uses TLS."`
	TokenFile string `help:"The token that goes with it."`
	Record    string `required:"" help:"The file of the events on the keys that are checked."`
}

func (t *target) dial(ctx context.Context) (_ driver.Driver, _ *traffic.Schema, err error) {
	o := driver.Options{Addr: t.Addr, Via: "go", Timeout: 30 * time.Second}
	if t.CA != "" {
		o.TLS, err = security.CallerTLS(t.CA)
	}
	if t.TokenFile != "" && err == nil {
		o.Token, err = security.ReadToken(t.TokenFile)
	}
	if err != nil {
		return nil, nil, err
	}
	way, definitions, err := driver.Dial(ctx, o)
	if err != nil {
		return nil, nil, err
	}
	schema, err := traffic.NewSchema(definitions)
	return way, schema, err
}

func main() {
	var commands struct {
		Play  playCommand  `cmd:"" help:"Send the history. This program and the nodes must share a leaping clock."`
		Check checkCommand `cmd:"" help:"Until standard input ends, read and write old keys, send old ids again, and check the answers."`
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	command := kong.Parse(&commands, kong.BindTo(ctx, (*context.Context)(nil)))
	command.FatalIfErrorf(command.Run())
}
