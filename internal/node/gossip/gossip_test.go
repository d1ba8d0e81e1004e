package gossip

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/node/observing"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/storage/trust"
	"example.com/velocity/internal/storage/witness"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/peertest"
)

// A member is the three parts, and as much of a node as they need. Its replicas have no logs.
type member struct {
	*peertest.End
	id        cluster.NodeID
	layout    *cluster.Map
	uptime    *Uptime
	calls     *Calls
	observers *Observers
	sharedTo  map[cluster.NodeID]bool
}

func (m *member) Map() *cluster.Map                        { return m.layout }
func (m *member) Share(to cluster.NodeID)                  { m.sharedTo[to] = true }
func (*member) TellOfFork(cluster.NodeID)                  {}
func (*member) ServesInMajority(cluster.ShardID) bool      { return true }
func (*member) LogShortfall(cluster.ShardID, trust.Resume) {}
func (*member) RequestChange(cluster.ChangeRequest)        {}

func (m *member) Shards() (ids []cluster.ShardID) {
	for id, shard := range m.layout.AllShards() {
		if slices.Contains(shard.Seats, m.id) {
			ids = append(ids, id)
		}
	}
	return ids
}

func start(network *peertest.Network, id cluster.NodeID, layout *cluster.Map) *member {
	m := &member{id: id, layout: layout, sharedTo: map[cluster.NodeID]bool{}}
	m.End = network.Join(id, m.Map)
	config, disk, log := Config{Self: id, Host: m.Host, Map: m.Map, Mail: m.Mail}, simfs.New(1), slog.New(slog.DiscardHandler)
	m.uptime = NewUptime(config)
	m.calls = NewCalls(config, m, m.uptime)
	folder := must.Get(trust.Open(m.Host, disk, "/", witness.InMemory(), log))
	m.observers = NewObservers(config, m.calls, m, folder, must.Get(observing.OpenObserver(m.Host, disk, "/", log)))
	m.Every(100*time.Millisecond, func() {
		m.calls.Tick()
		m.observers.Tick()
	})
	return m
}

func startAll(network *peertest.Network, layout *cluster.Map) map[cluster.NodeID]*member {
	members := map[cluster.NodeID]*member{}
	for _, node := range layout.Nodes {
		members[node.ID] = start(network, node.ID, layout)
	}
	return members
}

func TestAMemberCallsOnlyAsFarAsItTakesToGetTwoAnswers(t *testing.T) {
	network := peertest.New(t)
	members := startAll(network, peertest.Founded(12, 1))
	expectCalled := func(want ...cluster.NodeID) {
		t.Helper()
		if network.Run(10 * time.Second); !slices.Equal(members[11].calls.called, want) {
			t.Errorf("it calls %v, want %v", members[11].calls.called, want)
		}
	}
	expectCalled(12, 1)
	members[12].Deaf, members[2].Deaf = true, true
	expectCalled(12, 1, 2, 3)
	members[12].Deaf = false
	expectCalled(12, 1)
}

func TestANodeWithAnOlderMapDoesNotAnswerAndSoIsSentTheNewer(t *testing.T) {
	network, old := peertest.New(t), peertest.Founded(3, 1)
	members := startAll(network, old.Next())
	members[2].layout = old
	network.Run(5 * time.Second)
	if shared := members[1].sharedTo; !shared[2] || shared[3] || !members[1].calls.Reached() {
		t.Errorf("node 1 has sent its map to %v", shared)
	}
}

func TestALookAtTheBackupEndsEveryNodesDoubtAndOutlastsOneRestart(t *testing.T) {
	network, layout := peertest.New(t), peertest.Founded(3, 1)
	spoke := network.Wall() - time.Minute.Milliseconds()
	layout.Coverage.Own.NoteFollower(region.Follower{Cluster: "standby", Follows: "backup", AsOf: spoke, Since: spoke})
	members := startAll(network, layout)
	members[1].Every(100*time.Millisecond, func() { members[1].uptime.Extend(network.Wall()) })
	expectDoubt := func(when string, want bool) {
		t.Helper()
		network.Run(2 * time.Second)
		for id, m := range members {
			if doubt := m.uptime.Doubt(layout); (doubt != 0) != want || (m.uptime.Problem() != "") != want {
				t.Errorf("%s, node %d doubts for %v, and says %q", when, id, doubt, m.uptime.Problem())
			}
		}
	}
	expectDoubt("at first", true)
	members[2].uptime.NoteLook("backup", network.Wall())
	expectDoubt("after the look", false)
	members[2] = start(network, 2, layout)
	expectDoubt("after a restart", false)
}

func TestAResumeWaitsAWhileForOneObserverOutsideItsShard(t *testing.T) {
	network, layout := peertest.New(t), peertest.Founded(6, 1)
	layout.Shards[0].Seats = []cluster.NodeID{1, 2, 3}
	members := startAll(network, layout)
	members[4].Deaf, members[5].Deaf = true, true
	expect := func(after time.Duration, awaited bool, missing ...cluster.NodeID) {
		t.Helper()
		network.Run(after)
		if o := members[1].observers; o.Awaited(0) != awaited || !slices.Equal(o.Missing(0), missing) {
			t.Errorf("it waits: %v, and misses %v", o.Awaited(0), o.Missing(0))
		}
	}
	expect(5*time.Second, true, 4, 5)
	expect(time.Minute, false, 4, 5)
	members[5].Deaf = false
	expect(time.Second, false)
}
