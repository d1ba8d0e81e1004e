package maps

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/node/peer"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/peertest"
)

// A member is a Keeper, and as much of a node as that needs.
type member struct {
	Keeper
	*peertest.End
	layout   *cluster.Map
	requests []cluster.ChangeRequest
	halted   error
}

func (m *member) Map() *cluster.Map                     { return m.layout }
func (m *member) Arrange(layout *cluster.Map)           { m.layout = layout }
func (m *member) RequestChange(r cluster.ChangeRequest) { m.requests = append(m.requests, r) }
func (*member) Closed() bool                            { return false }
func (*member) CheckFolder(*cluster.Map) error          { return nil }
func (*member) LabelFolder(*cluster.Map) error          { return nil }

func start(network *peertest.Network, id cluster.NodeID, disk vfs.FS, given *cluster.Map) (m *member, err error) {
	m = new(member)
	m.End = network.Join(id, m.Map)
	m.layout, err = m.Open(Config{
		Self: id, Node: m, Host: m.Host, FS: disk, Dir: "/data", Mail: m.Mail,
		Log: slog.New(slog.DiscardHandler), Halt: func(err error) { m.halted = err },
	}, given)
	if err != nil {
		return nil, err
	}
	m.Take = m.TakeFrame
	m.Mail.HandleBare(peer.CallItem, func(peer.Sender) {})
	m.Every(100*time.Millisecond, func() {
		m.Review()
		m.Tick()
	})
	return m, nil
}

// speakTo sends a frame that says nothing but the version of the sender's map.
func (m *member) speakTo(id cluster.NodeID) { m.Mail.Send(id, peer.Bare(peer.CallItem)) }

func TestAPeerThatIsBehindGetsTheMapAndItsTombstonesAndKeepsBoth(t *testing.T) {
	network, disk, old := peertest.New(t), simfs.New(1), peertest.Founded(3, 1)
	newer := old.Next()
	newer.SetTombstones(event.Sequence{}.With(event.Tombstone{Mark: event.Hash{Hi: 1}, At: 1}.Append(nil)))
	must.Get(start(network, 1, simfs.New(1), newer))
	must.Get(start(network, 2, disk, old)).speakTo(1)
	network.Run(time.Second)

	disk.Crash()
	disk.Restart()
	if got := must.Get(start(network, 2, disk, old)).layout; got.Version != newer.Version || got.Tombstones.Len() != 1 {
		t.Errorf("after a restart it has version %d and %d tombstones", got.Version, got.Tombstones.Len())
	}
}

func TestAFullDiskDelaysOnlyTheSaving(t *testing.T) {
	network, disk, old := peertest.New(t), simfs.New(1), peertest.Founded(3, 1)
	m, newer := must.Get(start(network, 1, disk, old)), old.Next()
	disk.SetFull(true)
	m.TakeCommitted(newer.Encode(), event.Sequence{})
	if network.Run(time.Second); m.layout.Version != newer.Version || m.Saved().Version != old.Version || m.Unsaved() == nil {
		t.Fatalf("it goes by version %d, has saved %d, and reports %v", m.layout.Version, m.Saved().Version, m.Unsaved())
	}
	disk.SetFull(false)
	if network.Run(time.Second); m.Saved().Version != newer.Version || m.Unsaved() != nil {
		t.Errorf("with room again it has saved version %d, and reports %v", m.Saved().Version, m.Unsaved())
	}
}

func TestAFolderOfAnotherClusterIsRefused(t *testing.T) {
	network, disk, other := peertest.New(t), simfs.New(1), peertest.Founded(3, 1)
	other.Cluster = "another"
	must.Get(start(network, 1, disk, other))
	if _, err := start(network, 1, disk, peertest.Founded(3, 1)); err == nil || !strings.Contains(err.Error(), "another cluster") {
		t.Errorf("got %v", err)
	}
}

func TestAForkedMapSilencesANodeThroughARestartUntilItsOwnFlagsThat(t *testing.T) {
	network, disk, common := peertest.New(t), simfs.New(1), peertest.Founded(3, 1)
	ours, theirs := common.Next(), common.Next().Next()
	ours.Epochs, theirs.Epochs = cluster.Epochs{{Name: 1, From: common.Version}}, cluster.Epochs{{Name: 2, From: common.Version}}
	must.Get(start(network, 2, simfs.New(1), theirs))
	m := must.Get(start(network, 1, disk, ours))
	if !m.TakesRequests(m.layout, network.Now()) {
		t.Fatal("it is silent from the start")
	}
	m.speakTo(2)
	network.Run(time.Second)

	m = must.Get(start(network, 1, disk, ours))
	network.Run(time.Second)
	if m.layout.Version != ours.Version || m.TakesRequests(m.layout, network.Now()) || len(m.requests) == 0 || !m.requests[0].Fork {
		t.Fatalf("it has version %d, asks for %+v, and says %q", m.layout.Version, m.requests, m.Forks.Problem())
	}
	m.TakeCommitted(ours.WithFork(network.Wall()).Encode(), event.Sequence{})
	if network.Run(time.Second); !m.TakesRequests(m.layout, network.Now()) {
		t.Errorf("it still says %q", m.Forks.Problem())
	}
}

// settings returns the map that a node makes before it has heard of its cluster.
func settings(shards int) *cluster.Map {
	m := peertest.Founded(3, shards)
	m.ID, m.Founded, m.Version = "", false, 1
	return m
}

func TestANodeWithOnlyItsSettingsTakesItsClustersMapUnlessItGuessedWrong(t *testing.T) {
	network := peertest.New(t)
	running := must.Get(start(network, 1, simfs.New(1), peertest.Founded(3, 1)))
	right, wrong := must.Get(start(network, 2, simfs.New(1), settings(1))), must.Get(start(network, 3, simfs.New(1), settings(2)))
	running.speakTo(2)
	running.speakTo(3)
	network.Run(time.Second)
	if right.Saved().ID != running.layout.ID || right.AwaitsMap() || right.halted != nil {
		t.Errorf("one that guessed right has saved the id %q, and halted with %v", right.Saved().ID, right.halted)
	}
	if guess := new(WrongGuessError); !errors.As(wrong.halted, &guess) || !wrong.AwaitsMap() {
		t.Errorf("one that guessed wrong has the id %q, and halted with %v", wrong.layout.ID, wrong.halted)
	}
}

func TestShardsStartEmptyOnlyAfterAnOperatorsWordAndWhileNoPeerHasALaterMap(t *testing.T) {
	var f Founding
	m := settings(1)
	for _, step := range []struct {
		what           string
		do             func()
		control, other bool
	}{
		{"nothing", func() {}, false, false},
		{"an operator's word", func() { f.Allow() }, true, false},
		{"a leader of the control shard", f.NoteControlLeader, true, true},
		{"a peer with a later map", func() { f.NoteMapVersion(m.Version + 1) }, false, false},
	} {
		step.do()
		if control, other := f.KnownNew(m, cluster.Control), f.KnownNew(m, 0); control != step.control || other != step.other {
			t.Errorf("after %s, the control shard may start: %v, and another: %v", step.what, control, other)
		}
	}
}
