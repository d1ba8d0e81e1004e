// Package witness remembers how far a node's logs were synced, in memory that outlives the process but not the machine.
//
// A data folder can't tell that it is an old copy. If the witness is still there and the logs are at or past it, the
// folder is as this machine left it. An empty witness proves nothing. The same memory holds what the write-ahead log hasn't synced yet.
// docs/formats/witness.md has the layout.
package witness

import (
	"os"
	"sync/atomic"

	"example.com/velocity/internal/model/cluster"
)

// magic spells "VLWITNS" and the version.
const magic = 0x04_53_4e_54_49_57_4c_56

// memory is the layout of the mapped file. Each word is stored in one step, so a killed process tears none.
type memory struct {
	magic            atomic.Uint64
	member           atomic.Uint64
	walStart, walEnd atomic.Uint64
	anchor, forgot   atomic.Uint64
	buffers          [2]bufferState
	shards           [cluster.MaxShards]storedRecord
	findings         storedFindings
}

// A Witness is safe for concurrent use, as long as each shard has one writer at a time.
// Shard ids are below cluster.MaxShards.
type Witness struct {
	memory  *memory
	file    *os.File  // nil in memory
	buffers []byte    // the part of the file that holds both buffers
	private [2][]byte // the buffers, in memory
}

// InMemory returns an empty witness that lasts as long as the value does.
func InMemory() *Witness { return &Witness{memory: new(memory)} }

// WAL returns the positions between which the write-ahead log must be whole. Both are 0 in an empty witness.
func (w *Witness) WAL() (start, end uint64) { return w.memory.walStart.Load(), w.memory.walEnd.Load() }

// SetWALStart records a position before the records below it are released.
func (w *Witness) SetWALStart(pos uint64) { w.memory.walStart.Store(pos) }

// SetWALEnd records a position after it is synced, and before anyone is told so.
func (w *Witness) SetWALEnd(pos uint64) { w.memory.walEnd.Store(pos) }

// Clear forgets everything but the buffers, which are the log's to empty.
// Shards go first, so a process killed half-way leaves none vouched for by an empty WAL range.
func (w *Witness) Clear() {
	for id := range w.memory.shards {
		w.SetStanding(uint16(id), Unknown)
		w.Findings(uint16(id)).Clear()
	}
	w.memory.forgot.Store(0)
	w.SetWALStart(0)
	w.SetWALEnd(0)
}
