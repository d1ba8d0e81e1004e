package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"

	"example.com/velocity/internal/testing/devcluster/devtest"
	"example.com/velocity/internal/testing/must"
)

// eachMappedFilter visits the pages of runs that the node has mapped, less the first and last, which may have blocks too.
func (n boundedNode) eachMappedFilter(visit func(file *os.File, offset, size int64)) {
	n.Nodes[0].Pause() // so that no merge removes a file meanwhile
	defer n.Nodes[0].Resume()
	page, found := int64(os.Getpagesize()), false
	for line := range strings.Lines(string(must.Get(os.ReadFile(fmt.Sprintf("/proc/%d/maps", n.Nodes[0].PID()))))) {
		if !strings.HasSuffix(line, ".run\n") {
			continue
		}
		var from, to, offset int64
		must.Get(fmt.Sscanf(line, "%x-%x r--s %x", &from, &to, &offset))
		if size := to - from - 2*page; size > 0 {
			_, path, _ := strings.Cut(strings.TrimSpace(line), " /")
			file := must.Get(os.OpenFile("/"+path, os.O_RDWR, 0))
			visit(file, offset+page, size)
			must.Succeed(n.t, file.Close())
			found = true
		}
	}
	if !found {
		n.t.Fatal("the node has mapped no filter")
	}
}

func TestDamageToMappedFiltersChangesNoValue(t *testing.T) {
	for name, damage := range map[string]func(file *os.File, offset, size int64) error{
		"zeroed": func(file *os.File, offset, size int64) error {
			_, err := file.WriteAt(make([]byte, size), offset)
			return err
		},
		"unreadable": func(file *os.File, _, _ int64) error { return file.Truncate(0) },
	} {
		t.Run(name, func(t *testing.T) {
			const customers = 500_000 // whose filters take more than their room
			n := startBounded(t, 64<<20)
			n.load(n.file(customers, func(i int) payment { return payment{i, 30, i, i} }))
			devtest.Restart(t, n.Nodes...) // which takes the keys out of RAM
			n.eachMappedFilter(func(file *os.File, offset, size int64) { must.Succeed(t, damage(file, offset, size)) })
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
