package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

// A boundedNode is a cluster of one, with features on four keys.
type boundedNode struct {
	*devcluster.Cluster
	t     *testing.T
	bound int64
}

func startBounded(t *testing.T, bound int64) boundedNode {
	t.Parallel()
	features := `fields: {card: key, device: key, account: key, ip: key, amount: integer}
features:
  - {name: card_devices, events: [auth], by: [card], window: 1h, distinct: device}
`
	for _, key := range []string{"card", "device", "account", "ip"} {
		for name, kind := range []string{"", ", sum: amount", ", max: amount"} {
			features += fmt.Sprintf("  - {name: %s_%d, events: [auth], by: [%[1]s], window: 1h%[3]s}\n", key, name, kind)
		}
	}
	path := filepath.Join(t.TempDir(), "features.yaml")
	must.Succeed(t, os.WriteFile(path, []byte(features), 0o600))
	return boundedNode{devtest.Start(t, devcluster.Options{Nodes: 1, Features: path, Memory: bound, Args: []string{"--cores=3", "--tiny-memory"}}), t, bound}
}

// A payment's customer is its card, account and IP.
type payment struct{ id, minute, customer, device int }

// file returns the path of so many payments, in the minutes from 55 ago.
func (n boundedNode) file(count int, nth func(i int) payment) string {
	rows, start := bytes.NewBufferString("id,type,time,card,account,ip,device,amount\n"), time.Now().Add(-55*time.Minute)
	for i := range count {
		p := nth(i)
		at := start.Add(time.Duration(p.minute) * time.Minute).UnixMilli()
		fmt.Fprintf(rows, "e%d,auth,%d,c%d,a%[3]d,i%[3]d,d%d,%d\n", p.id, at, p.customer, p.device, 10_000+i%9000)
	}
	path := filepath.Join(n.t.TempDir(), "payments.csv")
	must.Succeed(n.t, os.WriteFile(path, rows.Bytes(), 0o600))
	return path
}

func (n boundedNode) load(path string) {
	n.t.Helper()
	expectOutput(n.t, n.Cluster, "import "+path, 0)
	expectOutput(n.t, n.Cluster, "recompute", 0)
}

func (n boundedNode) eraseDevice() {
	n.t.Helper()
	expectOutput(n.t, n.Cluster, "erase --yes --wait device=d0", 0)
}

// withinBound compares the process's peak with its bound. It leaves out the pages of files, which the system can take back.
func (n boundedNode) withinBound() error {
	status := string(must.Get(os.ReadFile(fmt.Sprintf("/proc/%d/status", n.Nodes[0].PID()))))
	bytesOf := func(name string) (size int64) {
		_, rest, _ := strings.Cut(status, name+":")
		must.Get(fmt.Sscan(rest, &size))
		return size << 10
	}
	peak := bytesOf("VmHWM") - bytesOf("RssFile")
	if n.t.Logf("the peak is %d MiB", peak>>20); peak > n.bound/10*11 {
		return fmt.Errorf("the node took %d MiB, with --memory %d MiB", peak>>20, n.bound>>20)
	}
	return nil
}

func TestRecordsThatGrowTogetherStayWithinTheMemoryBound(t *testing.T) {
	const customers = 5000
	n := startBounded(t, 256<<20)
	n.load(n.file(55*customers, func(i int) payment { return payment{i, i / customers, i % customers, i % customers} }))
	must.Succeed(t, n.withinBound())
}

func TestARepeatedImportStaysWithinTheMemoryBound(t *testing.T) {
	n := startBounded(t, 256<<20)
	path := n.file(150_000, func(i int) payment { return payment{i, 0, i % 1000, i % 1000} })
	n.load(path)
	devtest.Restart(t, n.Nodes...) // which takes the ids out of RAM
	n.load(path)
	must.Succeed(t, n.withinBound())
	expectFigures(t, n.Cluster, map[string]int64{"card_0 card=c1": 150})
}

func TestOneIDOnManyKeysStaysWithinTheMemoryBound(t *testing.T) {
	n := startBounded(t, 256<<20)
	n.load(n.file(80_000, func(i int) payment { return payment{0, 0, i, i} }))
	must.Succeed(t, n.withinBound())
}

func TestErasingAMemberWithManyEventsStaysWithinTheMemoryBound(t *testing.T) {
	n := startBounded(t, 128<<20)
	n.load(n.file(900_000, func(i int) payment { return payment{i, 0, i % 1000, 0} }))
	n.eraseDevice()
	must.Succeed(t, n.withinBound())
}

func TestErasingAMemberOfManyKeysStaysWithinTheMemoryBound(t *testing.T) {
	n := startBounded(t, 256<<20)
	n.load(n.file(500_000, func(i int) payment { return payment{i, 0, i, 0} }))
	must.Succeed(t, n.withinBound())
	n.eraseDevice()
	must.Succeed(t, n.withinBound())
	expectFigures(t, n.Cluster, map[string]int64{"card_devices card=c1": 0, "card_devices card=c499999": 0, "card_0 card=c1": 1})
}
