package history

import (
	"encoding/json"
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/testing/devcluster"
	"example.com/velocity/internal/testing/devcluster/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/transport/security"
)

var (
	activeCPUs  = flag.String("active-cpus", "", `the cores of the benchmark's three active nodes, such as "0-4 5-9 10-14"`)
	standbyCPUs = flag.String("standby-cpus", "", "and those of its standby's")
	peak        = flag.Int("peak", 165_000, "the events a second that the standby follows")
)

// BenchmarkStandby times a first backup and restore, the peak without and with a standby, and a switch. Run it with -benchtime 1x.
func BenchmarkStandby(b *testing.B) {
	const cards, memory = 3_000_000, 4 << 30
	dir, place := b.TempDir(), b.TempDir()
	active := devtest.Start(b, devcluster.Options{Nodes: 3, Memory: memory, CPUs: strings.Fields(*activeCPUs)})
	writeFile(b, filepath.Join(dir, "credentials", security.SecretFile), readFile(b, active.CredentialsFile(security.SecretFile)))
	standby := devtest.Start(b, devcluster.Options{Nodes: 3, Memory: memory, CPUs: strings.Fields(*standbyCPUs), Dir: dir, Standby: true})
	command := func(c *devcluster.Cluster, args string) *exec.Cmd {
		return exec.CommandContext(b.Context(), devtest.Binary(b), append(strings.Fields(args), "--addr", c.Nodes[0].Addr)...)
	}
	timed := func(c *devcluster.Cluster, args string) float64 {
		began := time.Now()
		if output, err := command(c, args).CombinedOutput(); err != nil {
			b.Fatalf("%s: %v: %s", args, err, output)
		}
		return time.Since(began).Seconds()
	}
	load := func(name string) {
		var report struct {
			P99   float64 `json:"p99_ms"`
			Share float64 `json:"ok_share"`
		}
		must.Succeed(b, json.Unmarshal(must.Get(command(active, fmt.Sprint("load --json --warmup 2s --duration 10s --rate ", *peak)).Output()), &report))
		b.ReportMetric(report.P99, name+"-p99-ms")
		b.ReportMetric(report.Share, name+"-ok")
	}
	timed(active, fmt.Sprint("load --preload-cards ", cards))
	timed(active, "recompute")
	b.ReportMetric(cards/timed(active, "backup "+place), "backup-events/s")
	b.ReportMetric(timed(active, "backup "+place), "idle-backup-s")
	load("alone")
	timed(active, "backup "+place)
	b.ReportMetric(float64(cards+*peak*12)/timed(standby, "restore "+place), "restore-events/s")
	for _, follower := range []*exec.Cmd{command(active, "backup --follow "+place), command(standby, "restore --follow "+place)} {
		must.Succeed(b, follower.Start())
		b.Cleanup(func() { _ = follower.Wait() }) // the benchmark's end has killed it
	}
	time.Sleep(2 * time.Second)
	r := &recorder{t: b, feature: "card_auths_30d", checked: map[string]int{}}
	stop := r.flood([]string{active.Nodes[0].Addr, standby.Nodes[0].Addr, standby.Nodes[1].Addr})
	load("followed")
	stop()
	b.ReportMetric(r.oldest.Seconds(), "oldest-s")
	b.ReportMetric(float64(r.checked["stale"]), "ages-checked")
	b.ReportMetric(timed(active, "demote")+timed(standby, "promote"), "switch-s")
	if got := r.call(standby.Nodes[2].Addr, 0, true); got.String() != "stored ok " {
		b.Errorf("after the switch, an event was %v", got)
	}
}
