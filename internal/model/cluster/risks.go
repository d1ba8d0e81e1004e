package cluster

// Risks changes whenever a shard goes on after an accepted risk, and so may have lost what it had acknowledged.
type Risks struct {
	Control uint64
	Shards  uint32
}

// Risks returns a value that is equal in two maps only if no shard has gone on between them.
func (m *Map) Risks() Risks { return Risks{m.Resumed, m.LatestFeatures().RenewedIn} }
