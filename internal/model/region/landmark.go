package region

// A Landmark stands for the last event that was read of a cluster. If that cluster turns out to lack it, it has gone back.
type Landmark struct {
	Arrived int64  `json:"arrived_ms"`
	Time    int64  `json:"time_ms"`
	ID      uint64 `json:"id,string"` // a hash
}

// OrLater returns the one that arrived later.
func (m Landmark) OrLater(other Landmark) Landmark {
	if other.Arrived > m.Arrived {
		return other
	}
	return m
}

// GapOf returns another cluster's gap, or an empty one.
func (t *Table) GapOf(cluster string) Gap {
	if g := t.findGap(cluster); g != nil {
		return *g
	}
	return Gap{}
}

// Rollback returns that of the gap's cluster, which has just been found to lack the Last event.
func (g Gap) Rollback(now int64) Rollback {
	return Rollback{Term: g.Term, AsOf: min(g.AsOf, g.Last.Arrived), FoundAt: max(now, g.Until+1)}
}
