package main

import (
	"cmp"
	"reflect"

	"github.com/alecthomas/kong"

	"example.com/velocity/internal/model/version"
)

// root lists the commands. Each has a file of its own, with a Run method and a Help method that gives examples.
type root struct {
	Version kong.VersionFlag `help:"Print the version." env:"-"`
	Config  kong.ConfigFlag  `help:"Read settings from a YAML file whose keys are flag names." placeholder:"FILE"`

	Dev        devCommand        `cmd:"" help:"Run a cluster on this machine, to try things out."`
	Serve      serveCommand      `cmd:"" help:"Run one node."`
	Init       initCommand       `cmd:"" help:"Found a new cluster, once all its nodes run."`
	Proxy      proxyCommand      `cmd:"" help:"Serve HTTP and gRPC beside a scorer, and hide any one node's failure from it."`
	Sentinel   sentinelCommand   `cmd:"" help:"Pass a probe only while every node is ready."`
	Certs      certsCommand      `cmd:"" help:"Make a cluster's certificates, hashing secret and tokens."`
	Status     statusCommand     `cmd:"" help:"Show nodes, shards, stream lag and the last recompute."`
	Node       nodeCommand       `cmd:"" help:"Drain, remove or replace a node."`
	Upgrade    upgradeCommand    `cmd:"" help:"Finish a rolling upgrade."`
	Shards     shardsCommand     `cmd:"" help:"Fix the number of shards, or have it follow the nodes."`
	Features   featuresCommand   `cmd:"" help:"Check a feature file, or change the features of a running cluster."`
	Top        topCommand        `cmd:"" help:"Show the busiest keys."`
	Explain    explainCommand    `cmd:"" help:"List the buckets and events behind a value."`
	Erase      eraseCommand      `cmd:"" help:"Erase an identifier from the counts and the disks."`
	Recompute  recomputeCommand  `cmd:"" help:"Recompute closed buckets now, and wait for it."`
	Audit      auditCommand      `cmd:"" help:"Recount the buckets from the log on every replica, and compare."`
	AcceptRisk acceptRiskCommand `cmd:"" help:"Resume shards that can't prove that they lost nothing."`
	AcceptLoss acceptLossCommand `cmd:"" help:"Serve features whose windows lack history, as after a restore."`
	Salvage    salvageCommand    `cmd:"" help:"Have a stopped node start like an emptied one, and hand its events back."`
	Load       loadCommand       `cmd:"" help:"Send made-up traffic, time it and check the answers."`
	FaultTest  faultTestCommand  `cmd:"" help:"Inject faults under load, and check every promise."`
	Backup     backupCommand     `cmd:"" help:"Add what is new to a backup in a folder or S3."`
	Restore    restoreCommand    `cmd:"" help:"Load a backup, or keep a standby up to date."`
	Demote     demoteCommand     `cmd:"" help:"Make a cluster a standby."`
	Promote    promoteCommand    `cmd:"" help:"Make a standby take events."`
	Import     importCommand     `cmd:"" help:"Load history from JSON Lines, CSV or Parquet."`
	Backtest   backtestCommand   `cmd:"" help:"Work out the replies that past events would have had, without a cluster."`
	Consume    consumeCommand    `cmd:"" help:"Record events from Kafka."`
	Export     exportCommand     `cmd:"" help:"Write the event log or the closed buckets."`
}

const description = `Velocity stores an event and returns its sliding-window counts in one round trip.

Start with "velocity dev". Most flags can also come from the environment (--data-dir is VELOCITY_DATA_DIR) or from --config.`

func newParser(options ...kong.Option) *kong.Kong {
	settings := &fallbacks{}
	return kong.Must(&root{}, append(options,
		kong.Name("velocity"),
		kong.Description(description),
		kong.KindMapper(reflect.String, kong.MapperFunc(decodeText)),
		kong.DefaultEnvars("VELOCITY"),
		kong.Resolvers(settings),
		kong.Configuration(settings.load),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.Vars{"version": "velocity " + buildVersion()},
	)...)
}

// decodeText takes an argument byte for byte. Kong's own decoder passes it through JSON, which turns a key that isn't UTF-8 into another.
func decodeText(ctx *kong.DecodeContext, target reflect.Value) error {
	text, isText := ctx.Scan.Peek().Value.(string)
	err := ctx.Scan.PopValueInto("string", target.Addr().Interface())
	if err == nil && isText {
		target.SetString(text)
	}
	return err
}

// release is set by release builds, with -ldflags "-X main.release=...".
var release string

func buildVersion() string { return cmp.Or(release, version.Newest().Release) }
