// The race detector makes a sync.Pool drop what it is given.

//go:build !race

package client_test

import (
	"errors"
	"testing"

	"example.com/velocity/client"
	"example.com/velocity/internal/testing/apitest"
)

func TestAReusedCallDoesNotAllocate(t *testing.T) {
	c, query := new(apitest.Cluster).Client(), &client.Query{Fields: auth.Fields}
	call := &client.Call{Done: func(*client.Call) {}}
	allocs := testing.AllocsPerRun(100, func() {
		if err := errors.Join(c.StartRecord(call, &auth), c.StartCounts(call, query)); err != nil {
			t.Fatal(err)
		}
	})
	if allocs != 0 {
		t.Errorf("%v allocations", allocs)
	}
}
