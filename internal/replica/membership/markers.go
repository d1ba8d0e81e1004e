package membership

import (
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/replica/core"
	"example.com/velocity/internal/replica/entry"
)

// A marking is what a set of markers depends on. When it changes they are written again at once.
type marking struct {
	incarnations [cluster.MaxSeats]uint64
	vouching     bool
	leader       uint64 // whom they were sent to
}

// markers tells new holders, through the log, that it has all that this replica held.
type markers struct {
	*self
	written   marking
	writtenAt time.Duration
}

// write drains this replica for the holders that wait for it.
func (m *markers) write() {
	if m.Applied < m.StateIndex {
		return
	}
	markers := m.owed()
	if markers == nil {
		return
	}
	current, now := marking{m.state.Known(), m.serving, m.Raft.Leader()}, m.Host.Now()
	if m.written == current && now-m.writtenAt < core.ProposeAgainAfter {
		return
	}
	m.written, m.writtenAt = current, now
	m.WhenDrained(true, now+core.DrainTimeout, func() {
		for _, marker := range markers {
			m.Propose(marker)
		}
	})
}

func (m *markers) owed() (markers [][]byte) {
	if m.seat == noSeat {
		return m.handoversOwed()
	}
	if m.state.foundingIsLost() {
		return nil
	}
	bit, ownIncarnation := uint8(1)<<m.seat, m.state.Seats[m.seat].Incarnation
	for i, s := range m.state.Seats {
		draining := i != m.seat && s.Holder != 0 && s.DrainedAt == 0
		owed := s.Founder && s.Marked&bit == 0 || m.serving && s.Vouched&bit == 0
		if draining && owed {
			markers = append(markers, entry.Encode(entry.Marker,
				uint64(i), s.Incarnation, uint64(m.seat), ownIncarnation, entry.Flag(m.serving)))
		}
	}
	return markers
}

// handoversOwed returns the markers of a replica that has stopped serving. All that it ever stored is in the log before
// them, so its successor is then as complete as it was.
func (m *markers) handoversOwed() (markers [][]byte) {
	for i, s := range m.state.Seats {
		if s.Former == m.id && s.DrainedAt == 0 {
			markers = append(markers, entry.Encode(entry.Handover, uint64(i), s.Incarnation))
		}
	}
	return markers
}

func isMarker(data []byte) bool {
	return len(data) > 0 && (data[0] == entry.Marker || data[0] == entry.Handover)
}
