package importer

import (
	"sync"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/missing"
)

// margins keep each load of a long, expired history from changing the map. An event type's margin starts at nothing, and doubles
// whenever its events pass it. So a few stray events leave little more than their own gap.
type margins struct {
	mu           sync.Mutex
	widths, ends missing.Times
}

// widen returns the end to note for a gap.
func (m *margins) widen(eventType string, end int64) int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	if last, noted := m.ends[eventType]; noted && end > last {
		m.widths.Raise(eventType, max(2*m.widths[eventType], feature.Hour))
	}
	end += m.widths[eventType]
	m.ends.Raise(eventType, end)
	return end
}
