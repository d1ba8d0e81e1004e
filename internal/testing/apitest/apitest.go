// Package apitest gives the tests of the interfaces a client whose cluster is a function.
package apitest

import (
	"sync/atomic"

	"example.com/velocity/client"
	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/model/version"
)

// AsOf is the as_of of every reply: 2027-01-05T10:00:00.005Z.
const AsOf = 1799143200005

// A Cluster starts with the reference features. Unless Answer says otherwise, it stores everything and reads 1.
type Cluster struct {
	// Answer, if set, may change a call's results, and must call its Done.
	Answer   func(*coordinator.Call)
	ReadOnly bool

	current atomic.Pointer[cluster.Map]
	hasher  *event.Hasher
}

// Client returns a client of the cluster.
func (c *Cluster) Client() *client.Client {
	c.hasher = event.NewHasher([]byte("apitest"))
	c.Define(featurefile.Reference())
	return client.Over(c, nil)
}

// Define replaces the features.
func (c *Cluster) Define(features *feature.Set) {
	c.current.Store(&cluster.Map{Features: features, Active: version.Newest().Cluster})
}

// Submit answers a call.
func (c *Cluster) Submit(call *coordinator.Call) {
	count := call.ValueCount()
	call.Outcome, call.AsOf = answer.Stored, AsOf
	call.Values.Reset(count)
	for i := range count {
		call.Values.SetOK(i, 1)
	}
	if c.Answer == nil {
		call.Done()
		return
	}
	c.Answer(call)
}

// Together holds nothing back.
func (c *Cluster) Together(submit func()) { submit() }

// Map returns a map that has only features.
func (c *Cluster) Map() *cluster.Map { return c.current.Load() }

// Hasher returns a hasher with a fixed secret.
func (c *Cluster) Hasher() *event.Hasher { return c.hasher }

// MayWrite is the opposite of ReadOnly.
func (c *Cluster) MayWrite() bool { return !c.ReadOnly }

// MayHash is always true.
func (c *Cluster) MayHash() bool { return true }

// Close has nothing to end.
func (c *Cluster) Close() {}
