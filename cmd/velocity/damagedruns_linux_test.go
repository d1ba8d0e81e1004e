package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
)

func (n boundedNode) eachRun(visit func(file *os.File) error) {
	n.Nodes[0].Pause() // so that no merge removes a file meanwhile
	defer n.Nodes[0].Resume()
	paths := must.Get(filepath.Glob(filepath.Join(n.Nodes[0].DataDir, "shards", "0", "views", "runs", "*.run")))
	if len(paths) == 0 {
		n.t.Fatal("the node has no run")
	}
	for _, path := range paths {
		file := must.Get(os.OpenFile(path, os.O_RDWR, 0))
		must.Succeed(n.t, errors.Join(visit(file), file.Close()))
	}
}

func TestDamageToTheRunsOfARunningNodeChangesNoValue(t *testing.T) {
	for name, damage := range map[string]func(file *os.File) error{
		"zeroed": func(file *os.File) error {
			_, err := file.WriteAt(make([]byte, must.Get(file.Stat()).Size()), 0)
			return err
		},
		"unreadable": func(file *os.File) error { return file.Truncate(0) },
	} {
		t.Run(name, func(t *testing.T) {
			const customers = 500_000 // whose filters take more than their room
			n := startBounded(t, 64<<20)
			n.load(n.file(customers, func(i int) payment { return payment{i, 30, i, i} }))
			devtest.Restart(t, n.Nodes...) // which takes the keys out of RAM
			n.eachRun(damage)
			for customer := 0; customer < customers; customer += customers / 100 {
				devtest.Eventually(t, func() error { return n.expectOnePayment(customer) })
			}
		})
	}
}

// expectOnePayment returns an error if the node doesn't know the count, and fails the test if it is wrong.
func (n boundedNode) expectOnePayment(customer int) error {
	node, body := n.Nodes[0], fmt.Sprintf(`{"fields": {"card": "c%d"}, "features": ["card_0"]}`, customer)
	response, err := n.Admin.Call(devtest.Context(n.t), node.Addr, http.MethodPost, "/v1/counts", strings.NewReader(body))
	if !node.Running() {
		n.t.Fatal("the node has ended")
	} else if err != nil {
		return err
	}
	defer response.Body.Close()
	var reply struct {
		Features map[string]struct {
			Status string
			Value  int64
		}
	}
	must.Succeed(n.t, json.NewDecoder(response.Body).Decode(&reply))
	if got := reply.Features["card_0"]; got.Status != "ok" {
		return fmt.Errorf("the count of c%d is %q", customer, got.Status)
	} else if got.Value != 1 {
		n.t.Fatalf("c%d has %d payments, want 1", customer, got.Value)
	}
	return nil
}
