package witness

import (
	"testing"
	"unsafe"

	"example.com/velocity/internal/model/cluster"
)

// A witness of release 0.5 is a hole from the next page on, and touching a hole in a full folder kills the process.
func TestFindingsLieInTheLastPageOfTheRecords(t *testing.T) {
	const page = 4096
	if first, last := int(unsafe.Offsetof(memory{}.findings)), recordsSize-1; first != 131_168 || last/page != (first-1)/page {
		t.Errorf("they lie from %d to %d", first, last)
	}
}

func TestAFindingIsOfOneReplica(t *testing.T) {
	w := InMemory()
	w.Findings(65).Note(WrongLog)
	w.Findings(64).Note(WrongLog)
	w.Findings(64).Clear()
	for id := range uint16(cluster.MaxShards) {
		for finding := range findingKinds {
			if has := w.Findings(id).Has(finding); has != (id == 65 && finding == WrongLog) {
				t.Errorf("replica %d has the finding %d: %t", id, finding, has)
			}
		}
	}
	if w.Clear(); w.Findings(65).Has(WrongLog) {
		t.Error("it outlasts the witness's folder")
	}
}
