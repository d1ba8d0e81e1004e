package node

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"strconv"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/node/maps"
	"example.com/velocity/internal/node/writelog"
	"example.com/velocity/internal/replica/files"
	"example.com/velocity/internal/storage/owner"
	"example.com/velocity/internal/storage/vfs"
)

// Salvage turns a stopped node's folder into an emptied one with kept logs, whose events the node hands back when it next runs.
//
//  1. It checks whose folder it is, and saves the write-ahead log's rows in the salvagingFile. No node starts while that exists.
//  2. It puts those rows beside their shards' logs, and takes them out of that file.
//  3. It keeps the logs, with what the node's map knows, and deletes everything else.
//
// Each step can be repeated. Rows must stay with their log, which alone says what their fields are, so no log moves before step 3.

const salvagingFile = "salvaging"

// Salvaged says what a folder holds after Salvage.
type Salvaged struct {
	KeptLogs []string `json:"kept_logs"`
	// Damaged says that some of the write-ahead log couldn't be read.
	Damaged bool `json:"damaged_wal,omitempty"`
}

// salvaging is the contents of the salvagingFile.
type salvaging struct {
	Unlogged []shardRows `json:"unlogged,omitempty"`
	Damaged  bool        `json:"damaged,omitempty"`
}

type shardRows struct {
	Shard cluster.ShardID `json:"shard"`
	Rows  []byte          `json:"rows"`
}

// A salvage is one run of Salvage.
type salvage struct {
	fs     vfs.FS
	dir    string
	into   *cluster.Map
	stored *cluster.Map // nil if the folder has none
	kept   *files.Kept
}

// Salvage takes any map of the cluster that is to have the events, and refuses another cluster's folder. It blocks.
func Salvage(disk vfs.FS, dir string, into *cluster.Map) (*Salvaged, error) {
	if into.Provisional() {
		return nil, cluster.ErrProvisional
	}
	s := &salvage{fs: disk, dir: dir, into: into, kept: newKept(disk, dir)}
	if err := s.check(); err != nil {
		return nil, err
	}
	state, err := s.begin()
	if err != nil {
		return nil, err
	}
	for _, step := range []func() error{func() error { return s.placeRows(state) }, s.keepLogs, s.noteMap, s.end} {
		if err := step(); err != nil {
			return nil, err
		}
	}
	return &Salvaged{KeptLogs: s.kept.Paths(), Damaged: state.Damaged}, nil
}

// CheckNotSalvaging refuses a folder in which a salvage was interrupted. It blocks.
func CheckNotSalvaging(disk vfs.FS, dir string) error {
	if names, _ := disk.List(dir); slices.Contains(names, salvagingFile) { // a start meets any error again
		return fmt.Errorf(`%s is half salvaged: run "velocity salvage" on it again`, dir)
	}
	return nil
}

// replica describes a shard's folder.
func (s *salvage) replica(id cluster.ShardID) *files.Config {
	return &files.Config{Shard: id, FS: s.fs, Dir: filepath.Join(s.dir, shardsFolder, folderOf(id)), Kept: s.kept, Logger: slog.New(slog.DiscardHandler)}
}

// shards returns those that have a folder.
func (s *salvage) shards() (ids []cluster.ShardID, _ error) {
	names, err := s.fs.List(filepath.Join(s.dir, shardsFolder))
	for _, name := range names {
		if id, err := strconv.ParseUint(name, 10, 16); err == nil {
			ids = append(ids, cluster.ShardID(id))
		} else if name == controlFolder {
			ids = append(ids, cluster.Control)
		}
	}
	return ids, err
}

// check goes by the map and by every log's label, since any of them may be missing.
func (s *salvage) check() (err error) {
	if s.stored, err = StoredMap(s.fs, s.dir); err != nil {
		return err
	}
	switch m := s.stored; {
	case m == nil:
	case m.Cluster != s.into.Cluster || m.Fingerprint != s.into.Fingerprint:
		return fmt.Errorf("%s %w: it is of the cluster %s with hashing secret %s, and not of %s with %s",
			s.dir, owner.ErrForeign, m.Cluster, m.Fingerprint, s.into.Cluster, s.into.Fingerprint)
	case !m.MayBe(s.into.ID):
		return fmt.Errorf("%s %w: it is of another cluster with the same name and secret; export that one's events, and import them", s.dir, owner.ErrForeign)
	case m.Active.Check() != nil:
		return m.Active.Check()
	}
	shards, err := s.shards()
	if err := cmp.Or(err, s.kept.Load()); err != nil {
		return err
	}
	logs := s.kept.Paths()
	for _, id := range shards {
		logs = append(logs, s.replica(id).Path(files.LogFolder))
	}
	for _, log := range logs {
		if err := owner.CheckCluster(s.fs, log, s.into); err != nil {
			return err
		}
	}
	return nil
}

// begin takes step 1, unless an earlier run has.
func (s *salvage) begin() (state salvaging, _ error) {
	if text, err := vfs.ReadChecked(s.fs, filepath.Join(s.dir, salvagingFile)); !errors.Is(err, fs.ErrNotExist) {
		if err := cmp.Or(err, json.Unmarshal(text, &state)); err != nil {
			return state, err
		}
		return state, s.save(state) // that run may have been killed before its sync
	}
	writes, damaged, err := writelog.Read(s.fs, filepath.Join(s.dir, walFolder), s.into)
	if err != nil {
		return state, err
	}
	state.Damaged = damaged
	for id, frames := range writes {
		state.Unlogged = append(state.Unlogged, shardRows{id, files.RowsAfter(frames, s.replica(id).KeptWriteIDs())})
	}
	slices.SortFunc(state.Unlogged, func(a, b shardRows) int { return cmp.Compare(a.Shard, b.Shard) }) // so that a simulated run repeats
	return state, s.save(state)
}

func (s *salvage) save(state salvaging) error {
	text, _ := json.Marshal(state) // numbers and bytes always encode
	return vfs.WriteAtomic(s.fs, filepath.Join(s.dir, salvagingFile), text)
}

func (s *salvage) placeRows(state salvaging) error {
	for _, unlogged := range state.Unlogged {
		if err := s.replica(unlogged.Shard).SaveUnlogged(unlogged.Rows); err != nil {
			return err
		}
	}
	return s.save(salvaging{Damaged: state.Damaged})
}

// keepLogs deletes the write-ahead log first. A release that doesn't know the salvagingFile then takes the folder for lost.
func (s *salvage) keepLogs() error {
	if err := removeAll(s.fs, s.dir, walFolder); err != nil {
		return err
	}
	shards, err := s.shards()
	for _, id := range shards {
		if err := s.replica(id).KeepAndDelete(); err != nil {
			return err
		}
	}
	return err
}

// noteMap marks every log as one that the cluster may lack any part of, and gives them the map's definitions and tombstones.
func (s *salvage) noteMap() error {
	var note files.MapNote
	if s.stored != nil && !s.stored.Provisional() {
		tombstones := maps.StoredTombstones(s.fs, s.dir)
		note = files.MapNote{Defs: s.stored.LatestFeatures(), Tombstones: tombstones.List(0, tombstones.Len())}
	}
	return s.kept.MarkSalvaged(note, s.into)
}

func (s *salvage) end() error {
	if err := removeAll(s.fs, s.dir, append(nodeFiles(), IdentityFile)...); err != nil {
		return err
	}
	return removeAll(s.fs, s.dir, salvagingFile)
}
