package load_test

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
	"example.com/velocity/internal/tools/load"
	"example.com/velocity/internal/tools/load/driver"
	"example.com/velocity/internal/tools/load/report"
	"example.com/velocity/internal/tools/load/traffic"
)

func TestMain(m *testing.M) { devtest.Main(m) }

func TestTheCommandChecksEveryWayInOnOneCluster(t *testing.T) {
	cluster := devtest.Start(t, devcluster.Options{})
	load := func(flags string) (devtest.Result, *report.Report) {
		common := "load --json --rate 300 --duration 500ms --timeout 30s --seed 1 --reads 0.2 --backdated 0.1 --addr " + cluster.Nodes[0].Addr
		result, r := devtest.Run(t, strings.Fields(common+" "+flags)...), &report.Report{}
		if err := json.Unmarshal([]byte(result.Stdout), r); err != nil {
			t.Fatalf("%s: %v\n%s", flags, err, result.Stderr)
		}
		return result, r
	}
	for _, way := range []string{
		"go", "go --strict", "http", "http --batch 10", "http --ordinary --blocking", "grpc", "grpc --batch 10",
		"go --callers 20", "http --callers 20", "grpc --callers 20 --strict", "grpc-stream --callers 20", "grpc-stream",
		"http --through " + cluster.Nodes[1].Addr,
	} {
		result, r := load("--scenario stuffing=100,bot,fresh-devices=100,hot-key=100,wide-ip=100,cold-reads=100 --connections 2 --via " + way)
		if result.Code != 0 || r.OKShare != 1 || r.Checked != r.Count {
			t.Errorf("--via %s exited %d:\n%s", way, result.Code, r)
		}
	}
	if result, r := load("--preloaded-cards 300000000"); result.Code != 1 || r.Wrong == 0 {
		t.Errorf("cards without their history passed:\n%s", r)
	}
}

func TestCallersMoveOnWhenTheirNodeDies(t *testing.T) {
	cluster := devtest.Start(t, devcluster.Options{})
	plan, err := traffic.NewPlan(300, nil)
	must.Succeed(t, err)
	config := load.Config{Plan: plan, Lanes: 2, Duration: 300 * time.Millisecond, Timeout: 30 * time.Second, MaxInFlight: 1000, CheckEvents: 1000}
	var schema *traffic.Schema
	ways := map[string]driver.Driver{}
	for _, via := range []string{"go", "http", "grpc", "grpc-stream"} {
		way, definitions, err := driver.Dial(t.Context(), driver.Options{Addr: cluster.Nodes[0].Addr, Via: via, Callers: 6, Lanes: config.Lanes, Timeout: config.Timeout})
		must.Succeed(t, err)
		t.Cleanup(way.Close)
		schema, err = traffic.NewSchema(definitions)
		must.Succeed(t, err)
		ways[via] = way
	}
	cluster.Nodes[1].Kill()
	for via, way := range ways {
		if r := load.Run(t.Context(), way, schema, config); r.OKShare != 1 || r.Wrong != 0 {
			t.Errorf("via %s:\n%s", via, r)
		}
	}
}

func TestTheCommandRefusesFlagsThatMakeNoSense(t *testing.T) {
	for _, flags := range []string{
		"--rate=0", "--rate=NaN", "--duration=0s", "--timeout=0s", "--reads=2", "--batch=5", "--via=http --batch=5000",
		"--scenario=flood", "--lanes=-1", "--callers=-1", "--via=http --callers=5 --batch=2", "--through=unused", "--max-in-flight=0", "--preload-devices=5",
		"--via=grpc --blocking", "--via=http --blocking --batch=2",
	} {
		if result := devtest.Run(t, strings.Fields("load --addr=unused "+flags)...); result.Code != 2 {
			t.Errorf("%s exited %d: %s", flags, result.Code, result.Stderr)
		}
	}
}
