package maps

import (
	"encoding/json"
	"path/filepath"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/node/peer"
	"example.com/velocity/internal/storage/tombstones"
	"example.com/velocity/internal/storage/vfs"
)

const (
	tombstonesFile     = "tombstones"
	tombstonesHeadFile = "tombstones.head"
)

// savedTombstones are the map's on disk. One job at a time uses them.
type savedTombstones struct {
	file  tombstones.File
	saved event.Sequence
}

// load returns none if they can't be read, since the control shard and every peer have them too.
func (s *savedTombstones) load(config *Config) event.Sequence {
	s.file = tombstones.File{FS: config.FS, Path: filepath.Join(config.Dir, tombstonesFile)}
	var head tombstones.Head
	data, err := vfs.ReadChecked(config.FS, filepath.Join(config.Dir, tombstonesHeadFile))
	if err != nil || json.Unmarshal(data, &head) != nil {
		return event.Sequence{}
	}
	loaded, err := s.file.Load(head)
	if err != nil {
		config.Log.Warn("fetching the tombstones again", "error", err)
	}
	s.saved = loaded
	return loaded
}

// forget is for a folder without a map, whose tombstones may be another cluster's.
func (s *savedTombstones) forget(config *Config) error {
	s.saved = event.Sequence{}
	return config.FS.RemoveAll(filepath.Join(config.Dir, tombstonesHeadFile))
}

// save keeps those that lost or older disks have taken from the map, until that has them again.
func (s *savedTombstones) save(config *Config, m *cluster.Map) error {
	if !m.HasTombstones() || m.Erased == s.saved.Place() || !s.saved.Within(m.Tombstones) {
		return nil
	}
	if err := s.file.Save(m.Tombstones); err != nil {
		return err
	}
	head, _ := json.Marshal(tombstones.HeadOf(m.Tombstones)) // it holds only numbers and bytes
	if err := vfs.WriteAtomic(config.FS, filepath.Join(config.Dir, tombstonesHeadFile), head); err != nil {
		return err
	}
	s.saved = m.Tombstones
	return nil
}

// tombstoneExchange is the state of getting a map's tombstones from peers, and giving them theirs.
type tombstoneExchange struct {
	gathering cluster.Gathering
	askedAt   time.Duration
	// before is where the tombstones ended in the node's previous map. Most peers that lack the present one are there.
	before event.Place
	// known are the map's, or else earlier ones of which the control shard has lost some.
	known event.Sequence
}

// askForTombstones asks a peer, if the map lacks any and no answer is expected.
func (k *Keeper) askForTombstones(from cluster.NodeID) {
	x, m, now := &k.exchange, k.current(), k.config.Host.Now()
	if m.HasTombstones() || x.askedAt != 0 && now-x.askedAt < sendMapEvery {
		return
	}
	x.askedAt = now
	place := x.gathering.Place(m)
	k.config.Mail.Send(from, func(dst []byte) []byte { return place.Append(append(dst, peer.AskTombstonesItem)) })
}

// Tick asks for the map's tombstones again, in case a question or its answer was lost, or no peer has spoken yet.
func (k *Keeper) Tick() {
	if m := k.current(); !m.HasTombstones() {
		k.askForTombstones(m.Nodes[k.config.Host.Rand()%uint64(len(m.Nodes))].ID)
	}
}

// offerLostTombstones is for a node that was down when the control shard lost them, and has no shard's log that would bring them back.
func (k *Keeper) offerLostTombstones() {
	switch x, m := &k.exchange, k.current(); {
	case !m.HasTombstones():
	case x.known.Within(m.Tombstones):
		x.known = m.Tombstones
	default:
		k.config.Node.RequestChange(cluster.ChangeRequest{Tombstones: x.known.Without(m.Tombstones)})
	}
}

func (k *Keeper) decodeAskForTombstones(from peer.Sender, item codec.Reader) (take func(), _ error) {
	after := event.ReadPlace(&item)
	return func() {
		if from.MapVersion <= k.current().Version {
			k.sendTombstones(from.ID, after)
		}
	}, item.Err()
}

func (k *Keeper) sendTombstones(to cluster.NodeID, after event.Place) {
	if m := k.current(); m.HasTombstones() && after != m.Erased {
		k.config.Mail.Send(to, func(dst []byte) []byte { return m.TombstonesAfter(after).Append(append(dst, peer.TombstonesItem)) })
	}
}

func (k *Keeper) decodeTombstones(_ peer.Sender, item codec.Reader) (take func(), _ error) {
	d, err := cluster.DecodeDifference(item.Rest())
	return func() { k.takeTombstones(d) }, err
}

func (k *Keeper) takeTombstones(d cluster.Difference) {
	x := &k.exchange
	complete, goOn := x.gathering.Take(k.current(), d)
	if goOn {
		x.askedAt = 0
	} else if complete != nil {
		k.adoptMap(complete)
	}
}
