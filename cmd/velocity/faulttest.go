package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"example.com/velocity/internal/tools/faulttest"
	"example.com/velocity/internal/tools/faulttest/check"
	"example.com/velocity/internal/tools/faulttest/record"
	"example.com/velocity/internal/tools/faulttest/rules"
	"example.com/velocity/internal/tools/faulttest/schedule"
	"example.com/velocity/internal/tools/faulttest/workload"
)

type faultTestCommand struct {
	Local    faultRunCommand      `cmd:"" name:"run" default:"withargs" help:"Start a cluster, inject faults under load, and check the promises."`
	Record   faultRecordCommand   `cmd:"" help:"Record requests to a running cluster while you inject the faults."`
	Check    faultCheckCommand    `cmd:"" help:"Check a record."`
	Features faultFeaturesCommand `cmd:"" help:"Print the fault test's feature file."`
}

func (*faultTestCommand) Help() string {
	return `Examples:

  velocity fault-test --short
  velocity fault-test --nodes 7 --seats 5 --tls --duration 10m
  velocity fault-test --seed 42 --faults wipe,isolate
  velocity fault-test record run.jsonl --nodes db1:7400,db2:7400,db3:7400 --features features.yaml
  velocity fault-test check run.jsonl`
}

type faultTrafficFlags struct {
	Seed     uint64 `help:"Chooses the faults and the requests. By default a random one."`
	Rate     int    `help:"Requests a second." default:"500"`
	Features string `help:"The cluster's feature file. By default the fault test's own." type:"existingfile" placeholder:"FILE"`
}

func (f *faultTrafficFlags) traffic(duration time.Duration) (t faulttest.Traffic, err error) {
	t = faulttest.Traffic{Seed: cmp.Or(f.Seed, 1+rand.Uint64N(1e9)), Rate: f.Rate, Features: rules.Default, Duration: duration}
	if f.Features != "" {
		t.Features, err = os.ReadFile(f.Features)
	}
	return t, err
}

type faultRunCommand struct {
	faultTrafficFlags
	Duration time.Duration `help:"Go on injecting faults for this long. By default each is injected once."`
	Faults   []string      `help:"The faults to inject. By default all."`
	Hold     time.Duration `help:"How long a fault lasts on average." default:"1500ms"`
	Short    bool          `help:"Inject a few brief faults into a cluster of few shards."`
	Dir      string        `help:"An empty folder in which to keep the record, logs and data. By default a temporary one, kept only on failure." type:"path"`

	Nodes  int  `help:"The number of nodes, up to 300." default:"3" group:"Cluster"`
	Seats  int  `help:"Replicas of each shard: 3 or 5." default:"3" group:"Cluster"`
	Shards int  `help:"The number of shards. By default as in any cluster." group:"Cluster"`
	Port   int  `help:"The first node's port. By default any that is free." group:"Cluster"`
	TLS    bool `help:"Use TLS and tokens." group:"Cluster"`
	Doors  bool `help:"Keep every door open, so that frames travel as in a large cluster." group:"Cluster"`
	reportFlags
}

func (c *faultRunCommand) options() (o faulttest.Options, err error) {
	o = faulttest.Options{
		Faults: schedule.Kinds(), Hold: c.Hold, Progress: os.Stderr,
		Nodes: c.Nodes, Seats: c.Seats, Shards: c.Shards, Port: c.Port, TLS: c.TLS, Doors: c.Doors,
	}
	if c.Short {
		o.Faults, o.Hold, o.Shards = schedule.ShortKinds(), c.Hold/5, cmp.Or(c.Shards, 4)
	}
	if len(c.Faults) > 0 {
		o.Faults = c.Faults
	}
	if o.Traffic, err = c.traffic(c.Duration); err != nil {
		return o, err
	}
	if o.Binary, err = os.Executable(); err != nil {
		return o, err
	}
	return o, o.Validate()
}

func (c *faultRunCommand) folder() (string, error) {
	if c.Dir == "" {
		return os.MkdirTemp("", "velocity-fault-test-")
	}
	if entries, _ := os.ReadDir(c.Dir); len(entries) > 0 {
		return "", fmt.Errorf("%s isn't empty", c.Dir)
	}
	return c.Dir, os.MkdirAll(c.Dir, 0o700)
}

func (c *faultRunCommand) Run(ctx context.Context) error {
	o, err := c.options()
	if err != nil {
		return err
	}
	if o.Dir, err = c.folder(); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "Seed %d, %d nodes, in %s\n", o.Seed, o.Nodes, o.Dir)
	rec, err := faulttest.Run(ctx, o)
	if rec != nil {
		err = errors.Join(err, rec.Save(filepath.Join(o.Dir, "record.jsonl")), judge(rec, c.reportFlags))
	}
	if err != nil {
		return fmt.Errorf("%w\nThe record, logs and data of seed %d are in %s", err, o.Seed, o.Dir)
	}
	if c.Dir == "" {
		return os.RemoveAll(o.Dir)
	}
	return nil
}

type faultRecordCommand struct {
	File string `arg:"" help:"Where to write the record." type:"path"`
	faultTrafficFlags
	Duration   time.Duration `help:"How long to send requests. The faults must end about then." default:"1m"`
	Nodes      []string      `help:"Every node's address. By default --addr alone." placeholder:"HOST:PORT"`
	Faulty     []string      `help:"The only ones of --nodes that will fail. Callers of the rest must then notice nothing." placeholder:"HOST:PORT"`
	CloseAfter time.Duration `help:"The cluster's --close-after." default:"1m"`
	clusterFlags
}

func (c *faultRecordCommand) watching() (w faulttest.Watching, err error) {
	w = faulttest.Watching{Target: workload.Target{CAFile: c.CA}, CloseAfter: c.CloseAfter, Faulty: c.Faulty}
	if len(c.Nodes) == 0 {
		c.Nodes = []string{c.Addr}
	}
	for _, addr := range c.Nodes {
		w.Target.Nodes = append(w.Target.Nodes, workload.Node{Name: addr, Addr: addr})
	}
	if i := slices.IndexFunc(c.Faulty, func(addr string) bool { return !slices.Contains(c.Nodes, addr) }); i >= 0 {
		return w, fmt.Errorf("--faulty has %s, which isn't in --nodes", c.Faulty[i])
	}
	if w.Traffic, err = c.traffic(c.Duration); err != nil {
		return w, err
	}
	if w.Target.TLS, w.Target.Token, err = c.credentials(); err != nil {
		return w, err
	}
	w.Target.Binary, err = os.Executable()
	return w, err
}

func (c *faultRecordCommand) Run(ctx context.Context) error {
	w, err := c.watching()
	if err != nil {
		return err
	}
	if err := os.WriteFile(c.File, nil, 0o600); err != nil { // better to find out before the run
		return err
	}
	fmt.Fprintf(os.Stderr, "Seed %d. Sending requests for %v, then waiting for every node to be ready.\n", w.Seed, w.Duration)
	rec, err := faulttest.Watch(ctx, w)
	if rec != nil {
		err = errors.Join(err, rec.Save(c.File))
	}
	return err
}

type faultCheckCommand struct {
	File string `arg:"" help:"A record." type:"existingfile"`
	reportFlags
}

func (c *faultCheckCommand) Run() error {
	rec, err := record.Load(c.File)
	if err != nil {
		return err
	}
	return judge(rec, c.reportFlags)
}

// judge prints the verdict on each promise, and fails if one was broken.
func judge(rec *record.Record, flags reportFlags) error {
	report, err := check.Record(rec)
	if err != nil {
		return err
	}
	if err := flags.print(report, func() { fmt.Println(report) }); err != nil {
		return err
	}
	if broken := report.Broken(); len(broken) > 0 {
		return fmt.Errorf("broken promises: %s", strings.Join(broken, ", "))
	}
	return nil
}

type faultFeaturesCommand struct{}

func (faultFeaturesCommand) Run() error {
	_, err := os.Stdout.Write(rules.Default)
	return err
}
