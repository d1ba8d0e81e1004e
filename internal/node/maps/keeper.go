package maps

import (
	"log/slog"
	"sync/atomic"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/node/peer"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/smallfile"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/transport/wire"
)

const sendMapEvery = 200 * time.Millisecond

// A Node is what a Keeper needs of its node.
type Node interface {
	// Map returns the last map that the node was given, by Open or by Arrange.
	Map() *cluster.Map
	// Arrange has the node go by a map. It is called again with the same one after each save.
	Arrange(*cluster.Map)
	// Closed reports that the node has stopped.
	Closed() bool
	// RequestChange asks the control shard for a change of the map, once.
	RequestChange(cluster.ChangeRequest)
	// CheckFolder returns why a folder that has no map can't start from the given one, or nil. It blocks.
	CheckFolder(given *cluster.Map) error
	// LabelFolder marks the folder as that of a map's cluster, or returns why it can't be. It blocks.
	LabelFolder(*cluster.Map) error
}

// Config says whose map a Keeper keeps, and where.
type Config struct {
	Self cluster.NodeID
	Node Node
	Host host.Loop
	FS   vfs.FS
	Dir  string
	Mail peer.Mail
	Log  *slog.Logger
	// Changed, if set, is called by a job with each map that is taken, so they may come out of order.
	Changed func(*cluster.Map)
	// Halt is called if the node can't go on with the cluster that it has found.
	Halt func(error)
}

// A Keeper is the state of keeping and spreading one node's map.
type Keeper struct {
	Founding Founding
	Forks    Forks
	Encoder  wire.MapEncoder

	config Config
	sentAt map[cluster.NodeID]time.Duration
	file   smallfile.Value[*cluster.Map]
	// settling is the first map with the cluster's id, from when the folder is checked against it.
	settling *cluster.Map

	undone     atomic.Pointer[feature.Set] // as in undoneFile
	tombstones savedTombstones
	exchange   tombstoneExchange
}

// Open starts a new Keeper, and returns the map to start from: the one in the folder, unless the given one is newer. It blocks.
func (k *Keeper) Open(config Config, given *cluster.Map) (*cluster.Map, error) {
	k.config, k.sentAt = config, map[cluster.NodeID]time.Duration{}
	k.Forks.open(&k.config)
	config.Mail.Handle(peer.MapItem, k.decodeMap)
	config.Mail.Handle(peer.AskTombstonesItem, k.decodeAskForTombstones)
	config.Mail.Handle(peer.TombstonesItem, k.decodeTombstones)
	return k.openMap(given)
}

func (k *Keeper) current() *cluster.Map { return k.config.Node.Map() }

// Review repeats the requests that the control shard has yet to grant. It is called a few times a second.
func (k *Keeper) Review() {
	k.Forks.review(k.Saved())
	k.offerLostTombstones()
}

// TakesRequests reports whether the node may answer callers under its map. That waits for Founded, since until then a shard
// that lost its disks would start again from zero.
func (k *Keeper) TakesRequests(m *cluster.Map, now time.Duration) bool {
	return m.Founded && !k.Founding.HasRival(now) && !k.Forks.Silences()
}

// AwaitsMap reports that the node has only its settings, and has heard of a cluster. It takes part in nothing until it has the map.
// Any thread may call it.
func (k *Keeper) AwaitsMap() bool {
	m := k.current()
	return m.Provisional() && m.Version < k.Founding.newestMap.Load()
}

// TakeFrame acts on the version of a peer's map, and then has the frame's items taken.
func (k *Keeper) TakeFrame(frame peer.Frame) {
	from := frame.From
	switch m := k.current(); {
	case from.MapVersion < m.Version:
		k.Share(from.ID)
	case from.MapVersion > m.Version:
		k.Founding.NoteMapVersion(from.MapVersion)
		if !m.Founded {
			k.Share(from.ID) // like any frame, it gets the newer map back
		}
	}
	frame.Take(k.AwaitsMap)
	if from.MapVersion >= k.current().Version && from.ID != k.config.Self {
		k.askForTombstones(from.ID)
	}
}

func (k *Keeper) decodeMap(from peer.Sender, item codec.Reader) (take func(), _ error) {
	m, err := cluster.DecodeMap(item.Rest())
	return func() { k.ReceiveMap(from.ID, m) }, err
}

// TakeCommitted takes a map from the node's own replica of the control shard.
func (k *Keeper) TakeCommitted(encoded []byte, tombstones event.Sequence) {
	h := k.config.Host
	h.Go(host.Urgent, func() {
		if m, err := cluster.DecodeMap(encoded); err != nil {
			k.config.Log.Error("ignoring a cluster map", "error", err)
		} else {
			h.After(0, func() { k.ReceiveMap(k.config.Self, m.CompletedFrom(tombstones)) })
		}
	})
}

// ReceiveMap takes a map from a peer, or from the node's own control log. It may have forked since the link's handshake.
func (k *Keeper) ReceiveMap(from cluster.NodeID, m *cluster.Map) {
	switch sender := m.Node(from); {
	case !m.Forks(k.current()):
		k.adoptMap(m)
	case from == k.config.Self || sender == nil:
		k.Forks.hear()
	default:
		k.Forks.Meet(sender.Name)
	}
}

func (k *Keeper) adoptMap(m *cluster.Map) {
	switch own := k.current(); {
	case k.config.Node.Closed():
	case m.Version > own.Version && m.MayBe(own.ID) && m.Active.Check() != nil:
		k.config.Halt(m.Active.Check())
	case own.Provisional() && !m.Provisional():
		k.settle(m)
	case m.Follows(own):
		k.moveTo(m)
	}
}

func (k *Keeper) moveTo(m *cluster.Map) {
	former := k.current()
	m = m.Inheriting(former)
	x := &k.exchange
	if m.Version > former.Version {
		x.before = former.Erased
	}
	if m.HasTombstones() {
		x.gathering, x.askedAt = cluster.Gathering{}, 0
	}
	k.config.Node.Arrange(m)
	k.file.Set(m)
	if changed := k.config.Changed; changed != nil {
		k.config.Host.Go(host.Urgent, func() { changed(m) })
	}
}

// Share sends the map to a peer that has an older one, unless it was just sent.
func (k *Keeper) Share(to cluster.NodeID) {
	if now, m := k.config.Host.Now(), k.current(); now-k.sentAt[to] > sendMapEvery {
		k.sentAt[to] = now
		k.sendMap(to, m)
		k.sendTombstones(to, k.exchange.before)
	}
}

func (k *Keeper) sendMap(to cluster.NodeID, m *cluster.Map) {
	encoded := k.Encoder.Encode(m)
	k.config.Mail.Send(to, func(dst []byte) []byte { return append(append(dst, peer.MapItem), encoded...) })
}
