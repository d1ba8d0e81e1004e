package cluster

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
)

// Risks changes whenever a shard goes on after an accepted risk, and so may have lost what it had acknowledged.
type Risks struct {
	Control uint64
	Shards  uint32
}

// Risks returns a value that is equal in two maps only if no shard has gone on between them.
func (m *Map) Risks() Risks { return Risks{m.Resumed, m.LatestFeatures().RenewedIn} }

// Resumes changes whenever the map learns that the control shard has resumed, or that another has had a break. It is zero before either.
// A cluster that has gone back to snapshots changes it before it makes any other change.
func (m *Map) Resumes() uint64 {
	if len(m.Epochs)+len(m.Coverage.Breaks) == 0 {
		return 0
	}
	sum := sha256.Sum256(fmt.Append(nil, m.Epochs.Latest().Name, m.Coverage.Breaks))
	return binary.LittleEndian.Uint64(sum[:])
}

// Incarnation changes each time a shard may have lost acknowledged events. While it stays the same, the cluster keeps all that
// it has logged.
func (m *Map) Incarnation() uint64 {
	sum := sha256.Sum256(fmt.Append(nil, m.ID, " ", m.Risks()))
	return binary.LittleEndian.Uint64(sum[:])
}
