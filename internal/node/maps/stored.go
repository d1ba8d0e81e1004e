package maps

import (
	"fmt"
	"log/slog"
	"path/filepath"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/storage/smallfile"
	"example.com/velocity/internal/storage/vfs"
)

// mapFile is kept twice, so that damage can't make a folder forget whose cluster it is of.
const mapFile = "map"

// Files returns the names of all that a Keeper writes in its folder. The map comes first, so that if they are removed in this order,
// none outlasts the tombstones that it names.
func Files() []string {
	return append(smallfile.Copies(mapFile), tombstonesHeadFile, tombstonesFile, forkFile, undoneFile)
}

// Saved returns the map that a restart would find.
func (k *Keeper) Saved() *cluster.Map { return k.file.Stored }

// Unsaved returns why that is out of date, or nil.
func (k *Keeper) Unsaved() error { return k.file.Err() }

func (k *Keeper) writeMap(stored, m *cluster.Map) error {
	if err := k.saveUndone(stored, m); err != nil {
		return err
	}
	if err := k.tombstones.save(&k.config, m); err != nil {
		return err
	}
	return smallfile.Write(k.config.FS, filepath.Join(k.config.Dir, mapFile), m.Encode())
}

// Stored returns the map in a node's folder, or nil. Damaged ones are as good as none, since peers have it too.
func Stored(files vfs.FS, dir string) (*cluster.Map, error) {
	data, err := smallfile.Read(files, filepath.Join(dir, mapFile))
	if smallfile.Gone(err) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("neither copy of the cluster map can be read; if that lasts, delete both, and the node gets it from a peer: %w", err)
	}
	return cluster.DecodeMap(data)
}

// StoredTombstones returns those in a node's folder, or none if they can't be read.
func StoredTombstones(files vfs.FS, dir string) event.Sequence {
	return new(savedTombstones).load(&Config{FS: files, Dir: dir, Log: slog.New(slog.DiscardHandler)})
}

// openMap returns the map to start from. A full disk stops only a node that has yet to save its cluster's id.
func (k *Keeper) openMap(given *cluster.Map) (*cluster.Map, error) {
	stored, newest, err := k.loadMap(given)
	if err != nil {
		return nil, err
	}
	k.loadUndone()
	if err = k.writeMap(stored, newest); err == nil { // which also mends a damaged copy
		stored = newest
	} else if stored == nil || stored.ID != newest.ID {
		return nil, err
	}
	k.file = smallfile.Value[*cluster.Map]{
		Host: k.config.Host, Logger: k.config.Log, What: "the cluster map", Stored: stored,
		Write: func(m *cluster.Map) error { return k.writeMap(k.Saved(), m) }, // which changes only once this has returned
		Saved: func() {
			if !k.config.Node.Closed() {
				k.config.Node.Arrange(k.current())
			}
		},
	}
	k.file.Set(newest)
	return newest, nil
}

// loadMap returns the stored map, if there is one, and the newer of that and the given one.
func (k *Keeper) loadMap(given *cluster.Map) (stored, newest *cluster.Map, err error) {
	if err := given.Active.Check(); err != nil {
		return nil, nil, err
	}
	if err := k.config.FS.MkdirAll(k.config.Dir); err != nil {
		return nil, nil, err
	}
	tombstones := k.tombstones.load(&k.config)
	k.exchange.known = tombstones
	switch stored, err = Stored(k.config.FS, k.config.Dir); {
	case err != nil:
		return nil, nil, err
	case stored == nil:
		if err := k.config.Node.CheckFolder(given); err != nil {
			return nil, nil, err
		}
		k.exchange.known = event.Sequence{}
		if err := k.tombstones.forget(&k.config); err != nil {
			return nil, nil, err
		}
	case stored.Cluster != given.Cluster || stored.Fingerprint != given.Fingerprint:
		return nil, nil, fmt.Errorf("%s belongs to another cluster, or was written under another secret", k.config.Dir)
	case stored.Active.Check() != nil:
		return nil, nil, stored.Active.Check()
	case stored.Version >= given.Version || stored.Forks(given):
		return stored, stored.CompletedFrom(tombstones), nil
	default:
		given = given.Inheriting(stored.CompletedFrom(tombstones))
	}
	return stored, given.CompletedFrom(tombstones), nil
}
