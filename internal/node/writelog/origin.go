package writelog

import (
	"fmt"
	"hash/crc32"
	"sync/atomic"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/storage/owner"
)

// An origin is what a log's folder and records have shown of the cluster that wrote them.
// A node that starts from its settings learns its cluster's id only after reading the log, and then checks it on another thread.
type origin struct {
	dir      string
	labelled bool          // the folder had a label with the cluster's id before it was read
	mark     atomic.Uint32 // of the latest record that had one
	unmarked atomic.Bool   // some record had none
}

func markOf(m *cluster.Map) uint32 { return crc32.ChecksumIEEE([]byte(m.ID)) | 1 }

// check finds out another cluster's records, also in a folder that has lost its label.
func (o *origin) check(m *cluster.Map) error {
	if found := o.mark.Load(); found != 0 && !m.Provisional() && found != markOf(m) {
		return fmt.Errorf("%s %w: its records are another cluster's", o.dir, owner.ErrForeign)
	}
	if o.unmarked.Load() {
		return owner.CheckUnmarked(m, o.dir, o.labelled)
	}
	return nil
}
