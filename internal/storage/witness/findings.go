package witness

import (
	"sync/atomic"

	"example.com/velocity/internal/model/cluster"
)

// A Finding is something that a process has found wrong with a replica's files.
// It is noted on the disk too, but that takes time, and the disk may refuse.
type Finding uint8

// The findings.
const (
	DoubtedViews Finding = iota
	WrongViews
	WrongLog
	findingKinds
)

// storedFindings has a bit for each shard and finding. It fits into the rest of the records' last page, which is never a hole.
type storedFindings [findingKinds][cluster.MaxShards / 64]atomic.Uint64

// Findings are those of one replica. The zero value remembers none.
type Findings struct {
	stored *storedFindings
	id     uint16
}

// Findings returns a replica's.
func (w *Witness) Findings(id uint16) Findings { return Findings{&w.memory.findings, id} }

// Has reports whether a finding is noted.
func (f Findings) Has(finding Finding) bool {
	return f.stored != nil && f.stored[finding][f.id/64].Load()&f.bit() != 0
}

// Note adds a finding.
func (f Findings) Note(finding Finding) {
	if f.stored != nil {
		f.stored[finding][f.id/64].Or(f.bit())
	}
}

// Drop takes a finding back.
func (f Findings) Drop(finding Finding) {
	if f.stored != nil {
		f.stored[finding][f.id/64].And(^f.bit())
	}
}

// Clear drops them all.
func (f Findings) Clear() {
	for finding := range findingKinds {
		f.Drop(finding)
	}
}

func (f Findings) bit() uint64 { return 1 << (f.id % 64) }
