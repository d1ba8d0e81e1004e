package importer

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"path/filepath"
)

// commandName names an import of files after everything that decides what the rows mean and where they go.
// After an accepted risk, that is no longer the cluster that acknowledged them.
func (r *run) commandName() []byte {
	name, m, times := sha256.New(), r.cluster.Map, r.Reading.Times
	fmt.Fprintln(name, checkpointVersion, m.Cluster, m.ID, m.Fingerprint, m.Risks(), r.Rejects, r.RawRejects)
	fmt.Fprintln(name, r.Reading.Source, r.Reading.Cells, times.Zone, times.DateOrder, times.Unit)
	fmt.Fprintln(name, r.Reading.AsText, r.Reading.AsNumber)
	for _, in := range r.inputs {
		path, _ := filepath.Abs(in.Path) // without it, the size and time still tell files apart
		fmt.Fprintln(name, path, in.info.Size(), in.info.ModTime().UnixNano())
	}
	return name.Sum(nil)[:8]
}

// runID is what the cluster notes an unfinished restore under. Runs that read the same files share it. It is never zero.
func (r *run) runID() uint64 {
	if !allRegular(r.inputs) {
		return rand.Uint64() | 1
	}
	return binary.BigEndian.Uint64(r.commandName()) | 1
}

// restoreName is what the cluster knows a restore by while it runs. All pipes share one, since nothing shows two to be the same.
func (r *run) restoreName() uint64 {
	if !allRegular(r.inputs) {
		return 1
	}
	return r.id
}
