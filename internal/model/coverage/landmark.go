package coverage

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
