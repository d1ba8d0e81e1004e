package writelog

import (
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/storage/wal"
)

// purge takes erased identifiers out of the log, whose recycled files would keep them for as long as it is quiet.
// Nothing records that on disk, so a node that has tombstones does it after each start.
type purge struct {
	done   *cluster.Map // whose tombstones are covered
	log    *wal.Log     // nil unless a purge is under way
	target *cluster.Map // of that purge, or of the one that waits for the replicas; or nil
	asked  bool         // by a replica, whatever the tombstones
}

// Purge starts one for writes that a restart mustn't restore.
func (j *Log) Purge() { j.purge.asked, j.purge.log = true, nil }

// Purged returns how many of a map's tombstones have identifiers that are in none of the log's files.
func (j *Log) Purged(m *cluster.Map) int {
	if done := j.purge.done; done != nil && done.Resumed == m.Resumed {
		return done.Tombstones.Len()
	}
	return 0
}

// purgeIfDue starts once every replica has a map's tombstones, after which none adds their identifiers to the log.
// It keeps to that map while it waits, since the replicas never have the newest one's while erasures keep coming.
func (j *Log) purgeIfDue() {
	p, m := &j.purge, j.Map()
	switch {
	case j.Purged(m) >= m.Tombstones.Len() && !p.asked:
	case p.log != j.log:
		if p.target == nil || p.target.Resumed != m.Resumed || !m.Tombstones.Reaches(p.target.Tombstones.Place()) {
			p.target = m
		}
		for _, r := range j.holders() {
			if r.Shard() != cluster.Control && r.Erasures().Logged < p.target.Tombstones.Len() {
				return
			}
		}
		p.log = j.log
		j.log.Purge()
	case j.log.Purged():
		p.log, p.done, p.target, p.asked = nil, p.target, nil, false
	}
}
