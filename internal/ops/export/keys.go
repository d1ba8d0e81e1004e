package export

import (
	"context"
	"errors"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/ops/transfer"
)

var errTooManyKeys = errors.New("the events with that prefix have too many keys; export every bucket instead")

// selectKeys returns the keys of the events that Options.IDPrefix selects, or nil without one. Each is an event that
// has only that key's fields. A key is listed whether or not a feature counts the event on it.
func (x *exporter) selectKeys(ctx context.Context, o Options) (map[cluster.ShardID]*transfer.Chunk, error) {
	if o.IDPrefix == "" {
		return nil, nil
	}
	type key struct {
		fields        event.FieldMask
		digest, route event.Hash
	}
	chunks, listed := map[cluster.ShardID]*transfer.Chunk{}, map[key]bool{}
	list := inTurn(x, func(e *event.Event) error {
		for _, group := range x.layout.Features.Groups {
			if !group.HasKey(e) {
				continue
			}
			k := key{group.ByMask, group.KeyDigest(e), group.Route(e)}
			if listed[k] {
				continue
			}
			listed[k] = true
			shard := x.layout.ShardOf(k.route)
			if chunks[shard] == nil {
				chunks[shard] = transfer.NewChunk(0)
			}
			if chunks[shard].Add(e.AppendSlim(nil, k.fields)); chunks[shard].Size() > transfer.MaxChunk {
				return errTooManyKeys
			}
		}
		return nil
	})
	return chunks, x.eachShard(ctx, func(ctx context.Context, shard cluster.ShardID) error {
		return x.fromOneReplica(ctx, shard, func(from transfer.Replica) error { return o.Client.Events(ctx, from, x.selection, list) })
	})
}
