package observing

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/smallfile"
	"example.com/velocity/internal/storage/trust"
	"example.com/velocity/internal/storage/vfs"
)

const (
	// File is the name of an Observer's in the data folder.
	File = "observed"

	saveEvery = 2 * time.Second
)

// An Observer remembers what other nodes have told of their logs.
type Observer struct {
	// known has each log's latest word, and after that any proofs: the histories of replaced words that show a resume to be short.
	// A node that had its answer from an older disk of this observer doesn't ask again before it tells, so they go with every answer.
	known map[cluster.NodeID][]trust.Word
	file  smallfile.Value[string]
	heard map[cluster.NodeID]bool // since this process started

	judged  map[cluster.NodeID][]trust.Word // see passing.go
	changed bool
	savedAt time.Duration
}

// OpenObserver reads what an earlier process has saved. It blocks.
func OpenObserver(loop host.Loop, files vfs.FS, dir string, logger *slog.Logger) (*Observer, error) {
	o, path := &Observer{known: map[cluster.NodeID][]trust.Word{}, judged: map[cluster.NodeID][]trust.Word{}}, filepath.Join(dir, File)
	o.heard = map[cluster.NodeID]bool{}
	o.file = smallfile.Value[string]{
		Host: loop, Logger: logger, What: "how far other nodes' logs are",
		Write: func(text string) error { return smallfile.Write(files, path, []byte(text)) },
	}
	switch text, err := smallfile.Read(files, path); {
	case err == nil:
		return o, json.Unmarshal(text, &o.known)
	case !smallfile.Gone(err):
		return nil, fmt.Errorf("neither copy of %s can be read; if that lasts, delete both: %w", path, err)
	}
	return o, nil
}

// Take adds a node's progress, and returns all that is known of it. That never changes, so any thread may read it.
func (o *Observer) Take(m *cluster.Map, from cluster.NodeID, progress []trust.Word) []trust.Word {
	o.heard[from] = true
	known := slices.Clone(o.known[from])
	for _, told := range progress {
		if i := slices.IndexFunc(known, func(r trust.Word) bool { return r.Shard == told.Shard && !isProof(r) }); i < 0 {
			known = append(known, told)
		} else if supersedes(told, known[i]) {
			if known[i].Undercuts(told) && !m.Active.Retired() {
				known = append(known, known[i].HistoryOnly())
			}
			known[i] = told
		}
	}
	if !slices.EqualFunc(known, o.known[from], trust.Word.Equal) {
		known = slices.DeleteFunc(known, func(r trust.Word) bool { return m.Shard(r.Shard) == nil && !isProof(r) })
		o.known[from], o.changed = known, true
	}
	return known
}

func isProof(w trust.Word) bool { return w.Equal(w.HistoryOnly()) }

// HasHeard reports whether a node has told this process anything.
func (o *Observer) HasHeard(node cluster.NodeID) bool { return o.heard[node] }

// supersedes lets a later incarnation have less, since it may have resumed from an older log, as an operator asked.
func supersedes(told, known trust.Word) bool {
	return trust.Tag(told.Holder) != trust.Tag(known.Holder) || slices.Max(told.Known[:]) > slices.Max(known.Known[:]) ||
		told.Index >= known.Index && told.Term >= known.Term
}

// Tick saves what is new, if that is due.
func (o *Observer) Tick() {
	if now := o.file.Host.Now(); o.changed && now-o.savedAt >= saveEvery {
		text, _ := json.Marshal(o.known) // numbers always encode
		o.changed, o.savedAt = false, now
		o.file.Set(string(text))
	}
}

// Unsaved returns why the file is out of date, or nil.
func (o *Observer) Unsaved() error { return o.file.Err() }
