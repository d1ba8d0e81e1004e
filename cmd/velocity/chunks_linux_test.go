package main

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/ops/transfer"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
)

// The chunks are of the size at which import cuts one off, and have long ids so that they are quick to store.
func TestImportChunksStayWithinTheMemoryBound(t *testing.T) {
	n := startBounded(t, 80<<20)
	ctx, addr := devtest.Context(t), n.Nodes[0].Addr
	node := transfer.Client{Addr: addr, Call: admin.NewClient(addr, nil, "").Call}
	m, hasher, ids := must.Get(node.Cluster(ctx, current.ToRead)).Map, event.NewHasher([]byte("test")), 0
	importAtOnce := func(count int) {
		chunks, errs := make([]*transfer.Chunk, count), make([]error, count)
		for i := range chunks {
			for chunks[i] = transfer.NewChunk(0); chunks[i].Size() < transfer.MaxChunk/2; ids++ {
				head := event.Head{ID: fmt.Sprintf("%0128d", ids), Time: time.Now().UnixMilli(), Version: m.Features.Version}
				chunks[i].Add(new(event.Builder).Append(nil, hasher, head))
			}
		}
		var sending sync.WaitGroup
		for i, chunk := range chunks {
			sending.Go(func() { // as import does, it sends a chunk again that found no room
				for errs[i] = node.Import(ctx, m.Fingerprint, chunk); errs[i] != nil && ctx.Err() == nil; {
					errs[i] = node.Import(ctx, m.Fingerprint, chunk)
				}
			})
		}
		sending.Wait()
		must.Succeed(t, errors.Join(errs...))
	}
	for range 4 {
		importAtOnce(1)
	}
	must.Succeed(t, n.withinBound())
	importAtOnce(16)
	must.Succeed(t, n.withinBound())
}
