package node

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"
	"time"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/disk/vfs"
	"example.com/velocity/internal/host"
)

const sendMapEvery = 200 * time.Millisecond

// mapFiles are two copies, so that damage to one can't make a folder forget whose cluster it is of.
var mapFiles = []string{"map", "map.copy"}

// maps is the state of keeping and spreading the cluster map. Every frame carries its sender's version, and gets a newer map back.
type maps struct {
	mu     sync.Mutex
	sentAt map[cluster.NodeID]time.Duration
	saving bool
}

func (n *Node) writeMap(m *cluster.Map) error {
	encoded := m.Encode()
	for _, name := range mapFiles {
		if err := vfs.WriteAtomic(n.config.FS, filepath.Join(n.config.Dir, name), encoded); err != nil {
			return err
		}
	}
	return nil
}

// StoredMap returns the map in a node's folder, or nil. Damaged ones are as good as none, since peers have it too.
func StoredMap(files vfs.FS, dir string) (*cluster.Map, error) {
	for _, name := range mapFiles {
		switch data, err := vfs.ReadChecked(files, filepath.Join(dir, name)); {
		case err == nil:
			return cluster.DecodeMap(data)
		case !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, vfs.ErrDamaged):
			return nil, err
		}
	}
	return nil, nil
}

// loadMap returns the newer of the stored and the given map.
func (n *Node) loadMap() (*cluster.Map, error) {
	given := n.config.Map
	if err := n.config.FS.MkdirAll(n.config.Dir); err != nil {
		return nil, err
	}
	switch stored, err := StoredMap(n.config.FS, n.config.Dir); {
	case err != nil:
		return nil, err
	case stored == nil:
	case stored.Cluster != given.Cluster || stored.Fingerprint != given.Fingerprint:
		return nil, fmt.Errorf("%s belongs to another cluster, or was written under another secret", n.config.Dir)
	case stored.Version >= given.Version:
		if err := n.writeMap(stored); err != nil { // mends a damaged copy, but a full disk mustn't stop the start
			n.config.Log.Warn("can't save the cluster map", "error", err)
		}
		return stored, nil
	}
	return given, n.writeMap(given)
}

func (n shardHost) MapCommitted(encoded []byte) { n.adoptMap(encoded) }

func (n *Node) adoptMap(encoded []byte) {
	m, err := cluster.DecodeMap(encoded)
	if err != nil {
		n.config.Log.Error("ignoring a cluster map", "error", err)
		return
	}
	n.mu.Lock()
	old := n.Map()
	newer := m.Follows(old)
	if newer {
		n.arrangeLocked(m)
	}
	n.mu.Unlock()
	if !newer {
		return
	}
	n.config.Host.Go(host.Urgent, n.saveMap)
	if n.config.MapChanged != nil {
		n.config.MapChanged(m)
	}
}

// saveMap writes the newest map, unless another job is doing so.
func (n *Node) saveMap() {
	n.maps.mu.Lock()
	defer n.maps.mu.Unlock()
	if n.maps.saving {
		return
	}
	n.maps.saving = true
	for saved := (*cluster.Map)(nil); saved != n.Map(); {
		saved = n.Map()
		n.maps.mu.Unlock()
		if err := n.writeMap(saved); err != nil {
			n.config.Log.Warn("can't save the cluster map", "error", err)
		}
		n.maps.mu.Lock()
	}
	n.maps.saving = false
}

// shareMap sends the map to a peer that has an older one.
func (n *Node) shareMap(to cluster.NodeID) {
	now := n.config.Host.Now()
	n.maps.mu.Lock()
	due := now-n.maps.sentAt[to] > sendMapEvery
	if due {
		if n.maps.sentAt == nil {
			n.maps.sentAt = map[cluster.NodeID]time.Duration{}
		}
		n.maps.sentAt[to] = now
	}
	n.maps.mu.Unlock()
	if due {
		n.sendItem(to, func(dst []byte) []byte { return append(append(dst, mapItem), n.Map().Encode()...) })
	}
}

// ProposeMap tries once to make m the next map. It takes effect only if no other map of its version did first.
func (n *Node) ProposeMap(m *cluster.Map) error {
	control := n.layout.Load().replica(cluster.Control)
	if control == nil {
		return ErrNotHere
	}
	control.ProposeDocument(m.Version, m.Encode())
	return nil
}
