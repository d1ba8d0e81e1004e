package export

import (
	"context"
	"encoding/json"
	"errors"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/ops/history/transfer"
)

// note returns the JSON of what a cluster that is restored from the export must know besides its events.
func (x *exporter) note(expired bool) []byte {
	note := transfer.NewExportNote(x.layout, x.summary.AsOf.UnixMilli(), expired)
	encoded, _ := json.Marshal(note) // it holds only names, numbers and bytes
	return encoded
}

// anyExpired reports whether the log of any shard has let events go. Until then, the cluster has all of its history.
func (x *exporter) anyExpired(ctx context.Context, client transfer.Client) (expired bool, err error) {
	for shard := 0; shard < len(x.layout.Shards) && !expired && err == nil; shard++ {
		err = x.fromOneReplica(ctx, cluster.ShardID(shard), func(from transfer.Replica) (err error) {
			expired, err = client.Expired(ctx, from)
			return err
		})
	}
	return expired, err
}

// checkNoneExpired holds a replica that has been read to the note, which was written before.
func checkNoneExpired(ctx context.Context, client transfer.Client, from transfer.Replica) error {
	if expired, err := client.Expired(ctx, from); err != nil || !expired {
		return err
	}
	return final(errors.New("events began to expire during the export; run it again"))
}
