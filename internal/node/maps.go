package node

import (
	"fmt"
	"path/filepath"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/smallfile"
	"example.com/velocity/internal/storage/vfs"
)

const sendMapEvery = 200 * time.Millisecond

// mapFile is kept twice, so that damage can't make a folder forget whose cluster it is of.
const mapFile = "map"

// maps is the state of keeping and spreading the cluster map. Every frame carries its sender's version, and gets a newer map back.
type maps struct {
	sentAt map[cluster.NodeID]time.Duration
	file   smallfile.Value[*cluster.Map]
	// settling is the first map with the cluster's id, from when the folder is checked against it.
	settling *cluster.Map

	tombstones savedTombstones
	exchange   tombstoneExchange
}

func (n *Node) writeMap(m *cluster.Map) error {
	if err := n.maps.tombstones.save(&n.config, m); err != nil {
		return err
	}
	return smallfile.Write(n.config.FS, filepath.Join(n.config.Dir, mapFile), m.Encode())
}

// StoredMap returns the map in a node's folder, or nil. Damaged ones are as good as none, since peers have it too.
func StoredMap(files vfs.FS, dir string) (*cluster.Map, error) {
	data, err := smallfile.Read(files, filepath.Join(dir, mapFile))
	if smallfile.Gone(err) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("neither copy of the cluster map can be read; if that lasts, delete both, and the node gets it from a peer: %w", err)
	}
	return cluster.DecodeMap(data)
}

// openMap returns the map to start from. A full disk stops only a node that has yet to save its cluster's id.
func (n *Node) openMap() (*cluster.Map, error) {
	stored, newest, err := n.loadMap()
	if err != nil {
		return nil, err
	}
	if err = n.writeMap(newest); err == nil { // which also mends a damaged copy
		stored = newest
	} else if stored == nil || stored.ID != newest.ID {
		return nil, err
	}
	n.maps.file = smallfile.Value[*cluster.Map]{
		Host: n.config.Host, Logger: n.config.Log, What: "the cluster map", Write: n.writeMap, Stored: stored,
		Saved: func() {
			if !n.closed {
				n.arrange(n.Map())
			}
		},
	}
	n.maps.file.Set(newest)
	return newest, nil
}

// loadMap returns the stored map, if there is one, and the newer of that and the given one.
func (n *Node) loadMap() (stored, newest *cluster.Map, err error) {
	given := n.config.Map
	if err := given.Active.Check(); err != nil {
		return nil, nil, err
	}
	if err := n.config.FS.MkdirAll(n.config.Dir); err != nil {
		return nil, nil, err
	}
	tombstones := n.maps.tombstones.load(&n.config)
	n.maps.exchange.known = tombstones
	switch stored, err = StoredMap(n.config.FS, n.config.Dir); {
	case err != nil:
		return nil, nil, err
	case stored == nil:
		if err := n.checkShardFolders(given); err != nil {
			return nil, nil, err
		}
		n.maps.exchange.known = event.Sequence{}
		if err := n.maps.tombstones.forget(&n.config); err != nil {
			return nil, nil, err
		}
	case stored.Cluster != given.Cluster || stored.Fingerprint != given.Fingerprint:
		return nil, nil, fmt.Errorf("%s belongs to another cluster, or was written under another secret", n.config.Dir)
	case stored.Active.Check() != nil:
		return nil, nil, stored.Active.Check()
	case stored.Version >= given.Version || stored.Forks(given):
		return stored, stored.CompletedFrom(tombstones), nil
	default:
		given = given.Inheriting(stored.CompletedFrom(tombstones))
	}
	return stored, given.CompletedFrom(tombstones), nil
}

func (n shardHost) MapCommitted(encoded []byte, tombstones event.Sequence) {
	h := n.config.Host
	h.Go(host.Urgent, func() {
		if m, err := cluster.DecodeMap(encoded); err != nil {
			n.config.Log.Error("ignoring a cluster map", "error", err)
		} else {
			h.After(0, func() { n.receiveMap(n.config.ID, m.CompletedFrom(tombstones)) })
		}
	})
}

// receiveMap takes a map from a peer, or from the node's own control log. It may have forked since the link's handshake.
func (n *Node) receiveMap(from cluster.NodeID, m *cluster.Map) {
	switch sender := m.Node(from); {
	case !m.Forks(n.Map()):
		n.adoptMap(m)
	case from == n.config.ID || sender == nil:
		n.forks.hear()
	default:
		n.forks.meet(sender.Name)
	}
}

func (n *Node) adoptMap(m *cluster.Map) {
	switch own := n.Map(); {
	case n.closed:
	case m.Version > own.Version && m.MayBe(own.ID) && m.Active.Check() != nil:
		n.config.Halt(m.Active.Check())
	case own.Provisional() && !m.Provisional():
		n.settle(m)
	case m.Follows(own):
		n.moveTo(m)
	}
}

func (n *Node) moveTo(m *cluster.Map) {
	former := n.Map()
	m = m.Inheriting(former)
	x := &n.maps.exchange
	if m.Version > former.Version {
		x.before = former.Erased
	}
	if m.HasTombstones() {
		x.gathering, x.askedAt = cluster.Gathering{}, 0
	}
	n.arrange(m)
	n.maps.file.Set(m)
	if changed := n.config.MapChanged; changed != nil {
		n.config.Host.Go(host.Urgent, func() { changed(m) })
	}
}

// shareMap sends the map to a peer that has an older one.
func (n *Node) shareMap(to cluster.NodeID) {
	if now, m := n.config.Host.Now(), n.Map(); now-n.maps.sentAt[to] > sendMapEvery {
		n.maps.sentAt[to] = now
		n.sendMap(to, m)
		n.sendTombstones(to, n.maps.exchange.before)
	}
}

func (n *Node) sendMap(to cluster.NodeID, m *cluster.Map) {
	n.outbox.send(to, func(dst []byte) []byte { return append(append(dst, mapItem), m.Encode()...) })
}

// ProposeMap tries once to make m the next map. It takes effect only if no other map of its version did first.
func (n *Node) ProposeMap(m *cluster.Map) error {
	h, control := n.config.Host, n.Replica(cluster.Control)
	if control == nil {
		return ErrNotHere
	}
	h.Go(host.Urgent, func() {
		stamped := m.Stamped()
		encoded := stamped.Encode()
		h.After(0, func() {
			if control.TakesMapAfter(n.Map()) {
				control.ProposeMap(stamped, encoded)
			}
		})
	})
	return nil
}
