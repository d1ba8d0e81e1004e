package writelog

import (
	"cmp"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/storage/owner"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/storage/wal"
)

// Read returns each shard's writes from a log that isn't open, and whether damage hides some. The log may be of any node in a map's
// cluster, and a missing one has none. It blocks.
func Read(disk vfs.FS, dir string, m *cluster.Map) (writes map[cluster.ShardID][]entry.Frame, damaged bool, err error) {
	label, err := owner.Read(disk, dir)
	if err = cmp.Or(err, owner.CheckCluster(disk, dir, m)); err != nil {
		return nil, false, err
	}
	writes = map[cluster.ShardID][]entry.Frame{}
	from := &origin{dir: dir, labelled: label.NamesCluster()}
	found, err := wal.Read(disk, dir, recordVersion, func(version int, record []byte) {
		err := from.eachWrite(m, version, record, func(shard cluster.ShardID, w *restored) { writes[shard] = append(writes[shard], w.Frame) })
		damaged = damaged || err != nil
	})
	return writes, damaged || found.Damaged(), cmp.Or(err, from.check(m))
}
