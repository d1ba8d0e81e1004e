package importer

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"example.com/velocity/internal/control"
)

// commandName names an import of files after everything that decides what the rows mean and where they go.
// After an accepted risk or a break, that may no longer be the cluster that acknowledged them.
func (r *run) commandName() []byte {
	name, m, times := sha256.New(), r.cluster.Map, r.Reading.Times
	fmt.Fprintln(name, checkpointVersion, m.Cluster, m.ID, m.Fingerprint, m.Risks(), r.lastBreak, r.Rejects, r.RawRejects)
	fmt.Fprintln(name, r.Reading.Source, r.Reading.Cells, times.Zone, times.DateOrder, times.Unit)
	fmt.Fprintln(name, r.Reading.AsText, r.Reading.AsNumber)
	for _, named := range slices.Concat(r.Reading.AsBoolean, r.Reading.IgnoreTypes) {
		fmt.Fprintln(name, named)
	}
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

// namedBytes of each file's start go into a restore's name.
const namedBytes = 64 << 10

// restoreName is what the cluster knows a restore by while it runs. It is the same for any copy of the files, read in any way.
// All pipes share one, since nothing shows two to be the same.
func (r *run) restoreName() (uint64, error) {
	if !allRegular(r.inputs) {
		return 1, nil
	}
	var name uint64
	for _, in := range r.inputs {
		file, err := os.Open(in.Path)
		if err != nil {
			return 0, err
		}
		start := sha256.New()
		_, err = io.Copy(start, io.LimitReader(file, namedBytes))
		if err := errors.Join(err, file.Close()); err != nil {
			return 0, err
		}
		name += r.Hasher.ID(fmt.Append(start.Sum(nil), in.info.Size())).Hi // under the secret, since rows may have raw identifiers
	}
	return name&control.LastRestoreName | 2, nil
}
