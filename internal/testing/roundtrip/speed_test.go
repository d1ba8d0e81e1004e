package roundtrip

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
	"example.com/velocity/internal/tools/load/driver"
	everyday "example.com/velocity/internal/tools/load/traffic"
	"example.com/velocity/internal/transport/security"
)

var (
	activeCPUs  = flag.String("active-cpus", "", `the cores of the benchmark's three active nodes, such as "0-4 5-9 10-14"`)
	standbyCPUs = flag.String("standby-cpus", "", "and those of its standby's")
	loadCPUs    = flag.String("load-cpus", "", "and the generator's")
	peak        = flag.Int("peak", 165_000, "the events a second that are followed")
	peakFor     = flag.Duration("peak-for", 30*time.Second, "how long each load lasts")
	backupDir   = flag.String("backup-dir", "", "a folder for the backups, best on another disk than the nodes'")
)

// A timed cluster has three nodes.
type timed struct {
	*devcluster.Cluster
	b *testing.B
}

func startTimed(b *testing.B, cpus string, o devcluster.Options) timed {
	o.Nodes, o.Memory, o.CPUs = 3, cmp.Or(o.Memory, 16<<30), strings.Fields(cpus)
	return timed{devtest.Start(b, o), b}
}

func (c timed) command(args string) *exec.Cmd {
	words := slices.Concat([]string{devtest.Binary(c.b)}, strings.Fields(args), []string{"--addr", c.Nodes[0].Addr})
	if words[1] == "load" && *loadCPUs != "" {
		words = append([]string{"taskset", "-c", *loadCPUs}, words...)
	}
	return exec.CommandContext(c.b.Context(), words[0], words[1:]...)
}

// A timing is what a command reported, and how long it took.
type timing struct {
	Events  float64 `json:"events"`
	P99     float64 `json:"p99_ms"`
	Share   float64 `json:"ok_share"`
	seconds float64
}

func (t timing) rate() float64 { return t.Events / t.seconds }

func (c timed) run(args string) (t timing) {
	began := time.Now()
	must.Succeed(c.b, json.Unmarshal(must.Get(c.command(args+" --json").Output()), &t))
	t.seconds = time.Since(began).Seconds()
	return t
}

func (c timed) follow(args string) (stop func()) {
	follower := c.command(args + " --follow")
	must.Succeed(c.b, follower.Start())
	return func() {
		must.Succeed(c.b, follower.Process.Signal(os.Interrupt))
		must.Succeed(c.b, follower.Wait())
	}
}

func (c timed) load(name string) {
	t := c.run(fmt.Sprintf("load --warmup 2s --duration %s --rate %d", *peakFor, *peak))
	c.b.ReportMetric(t.P99, name+"-p99-ms")
	c.b.ReportMetric(t.Share, name+"-ok")
}

func newPlace(b *testing.B) string {
	place := must.Get(os.MkdirTemp(*backupDir, "backup")) //nolint:usetesting // it is on another disk
	b.Cleanup(func() { must.Succeed(b, os.RemoveAll(place)) })
	return place
}

// importTraffic loads everyday events. Unlike live ones, they may be packed at once.
func (c timed) importTraffic(events int) {
	mix := &everyday.Mix{
		Schema: must.Get(everyday.NewSchema(featurefile.Reference())), Plan: must.Get(everyday.NewPlan(1, nil)),
		Seed: rand.Uint64(), Namespace: rand.Uint64N(1 << everyday.NamespaceBits), Lanes: 1,
	}
	generator, lines := everyday.NewGenerator(mix, 0), make([]byte, 0, 300*events)
	var q everyday.Request
	for range events {
		generator.Next(&q, time.Now().UnixMilli())
		lines = append(driver.AppendEvent(lines, &q), '\n')
	}
	c.run("import " + writeFile(c.b, filepath.Join(newPlace(c.b), "history.jsonl"), lines))
}

// awaitPacking returns once the first node's segments have stopped growing. Its last few files fill none.
func (c timed) awaitPacking() {
	c.run("recompute")
	size := func(pattern string) (bytes float64) {
		for _, name := range must.Get(filepath.Glob(filepath.Join(c.Nodes[0].DataDir, "shards/[0-9]*/log", pattern))) {
			if info, err := os.Stat(name); err == nil {
				bytes += float64(info.Size())
			}
		}
		return bytes
	}
	for before := -1.0; size("*.segment*") != before; time.Sleep(3 * time.Second) {
		before = size("*.segment*")
	}
	c.b.ReportMetric(size("*.segment")/(size("*.segment")+size("*.log")), "packed")
}

// BenchmarkBackup times a first backup of packed events, one after a tenth more have come, and one that finds nothing. Run it with -benchtime 1x.
func BenchmarkBackup(b *testing.B) {
	const events = 4_400_000
	smallSegments := devcluster.Options{Memory: 1 << 30, RecomputeEvery: 2 * time.Second}
	c, place := startTimed(b, *activeCPUs, smallSegments), newPlace(b)
	c.importTraffic(events)
	c.awaitPacking()
	first := c.run("backup " + place)
	b.ReportMetric(first.rate(), "backup-events/s")
	b.ReportMetric(first.seconds, "first-backup-s")
	c.importTraffic(events / 10)
	b.ReportMetric(c.run("backup "+place).seconds, "tenth-backup-s")
	b.ReportMetric(c.run("backup "+place).seconds, "idle-backup-s")
}

// BenchmarkFollowing times the peak alone, and then with a backup that follows. Run it with -benchtime 1x.
func BenchmarkFollowing(b *testing.B) {
	c, place := startTimed(b, *activeCPUs, devcluster.Options{}), newPlace(b)
	c.load("alone")
	b.ReportMetric(c.run("backup "+place).rate(), "backup-events/s")
	defer c.follow("backup " + place)()
	c.load("followed")
}

// BenchmarkStandby finds a standby's greatest age at the peak, and times a switch. Run it with -benchtime 1x.
func BenchmarkStandby(b *testing.B) {
	dir, place := b.TempDir(), newPlace(b)
	active := startTimed(b, *activeCPUs, devcluster.Options{})
	writeFile(b, filepath.Join(dir, "credentials", security.SecretFile), readFile(b, active.CredentialsFile(security.SecretFile)))
	standby := startTimed(b, *standbyCPUs, devcluster.Options{Dir: dir, Standby: true})
	active.run("backup " + place)
	standby.run("restore " + place)
	defer active.follow("backup " + place)()
	defer standby.follow("restore " + place)()
	r := &recorder{t: b, feature: "card_auths_30d", checked: map[string]int{}}
	stop := r.flood([]string{active.Nodes[0].Addr, standby.Nodes[0].Addr, standby.Nodes[1].Addr})
	active.load("source")
	stop()
	b.ReportMetric(r.oldest.Seconds(), "oldest-s")
	b.ReportMetric(float64(r.checked["stale"]), "ages-checked")
	b.ReportMetric(active.run("demote").seconds+standby.run("promote").seconds, "switch-s")
	if got := r.call(standby.Nodes[2].Addr, 0, true); got.String() != "stored ok " {
		b.Errorf("after the switch, an event was %v", got)
	}
}
