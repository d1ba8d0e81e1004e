package ingest

import (
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/node/traffic"
	"example.com/velocity/internal/replica/delivery"
	"example.com/velocity/internal/replica/message"
	"example.com/velocity/internal/testing/peertest"
)

// A stage has an Importer on node 1. The test stands in for the shards' leaders.
type stage struct {
	*peertest.Network
	*Importer
	layout  *cluster.Map
	leader  *Importer // on node 2
	offered []sentOffer
	told    []cluster.ShardID // that their events are delivered
}

type sentOffer struct {
	delivery.Offer
	node  cluster.NodeID
	shard cluster.ShardID
}

func newStage(t *testing.T) *stage {
	s := &stage{Network: peertest.New(t), layout: peertest.Founded(3, 20)}
	s.Importer, s.leader = s.start(1), s.start(2)
	return s
}

func (s *stage) start(id cluster.NodeID) *Importer {
	layout := func() *cluster.Map { return s.layout }
	end := s.Join(id, layout)
	im := New(Config{
		Self: id, Host: end.Host, Map: layout, Mail: end.Mail, Send: s.send,
		Leader:      func(cluster.ShardID) cluster.NodeID { return 0 },
		AgreedTime:  s.Wall,
		MemoryShare: func() int64 { return 1 << 30 },
		Refusal:     func() error { return nil },
	})
	end.Every(100*time.Millisecond, func() { im.Tick(new(traffic.Totals)) })
	return im
}

func (s *stage) send(to cluster.NodeID, id cluster.ShardID, m message.Message) {
	if offer, isOffer := m.(delivery.Offer); isOffer {
		s.offered = append(s.offered, sentOffer{offer, to, id})
	} else {
		s.told = append(s.told, id)
	}
}

// importOne returns the outcomes of an import, as they come.
func (s *stage) importOne() *[]error {
	outcomes := new([]error)
	s.Import([][]byte{authOnEveryKey(s.layout, s.Wall())}, func(err error) { *outcomes = append(*outcomes, err) })
	s.Run(time.Second)
	return outcomes
}

// takeAll answers the offers so far.
func (s *stage) takeAll() {
	for _, offer := range s.offered {
		s.leader.Taken(offer.Origin, offer.Token)
	}
	s.offered = nil
	s.Run(time.Second)
}

func TestAnEventGoesToItsOtherShardsOnlyOnceItsHomeHasIt(t *testing.T) {
	s := newStage(t)
	outcomes := s.importOne()
	if len(s.offered) != 1 || s.offered[0].Kind != delivery.ImportHome {
		t.Fatalf("the first offers are %+v", s.offered)
	}
	home := s.offered[0].shard
	s.takeAll()
	if len(s.offered) < 2 || slices.ContainsFunc(s.offered, func(o sentOffer) bool { return o.Kind != delivery.ImportRest }) {
		t.Fatalf("the next offers are %+v", s.offered)
	}
	if len(*outcomes) > 0 || len(s.told) > 0 {
		t.Fatalf("before they are taken, it has ended with %v and told %v", *outcomes, s.told)
	}
	if s.takeAll(); !slices.Equal(*outcomes, []error{nil}) || !slices.Equal(s.told, []cluster.ShardID{home}) {
		t.Errorf("it has ended with %v, and told %v", *outcomes, s.told)
	}
}

func TestAnOfferTriesEachNodeOfItsShardUnderOneTokenAndThenFailsOnce(t *testing.T) {
	s := newStage(t)
	outcomes := s.importOne()
	s.Run(2 * delivery.LongestOffer)
	tried := map[cluster.NodeID]bool{}
	for _, offer := range s.offered {
		if tried[offer.node] = true; offer.Token != s.offered[0].Token {
			t.Errorf("another offer was made: %+v", offer)
		}
	}
	if s.takeAll(); len(tried) != 3 || !slices.Equal(*outcomes, []error{errImportTimedOut}) {
		t.Errorf("it has tried %v, and ended with %v", tried, *outcomes)
	}
}

func TestAnImportStartsAgainWhenItsShardRetires(t *testing.T) {
	s := newStage(t)
	outcomes := s.importOne()
	s.layout, s.offered = peertest.Founded(3, 1), nil
	s.Run(time.Second)
	if len(s.offered) != 1 || s.offered[0].shard != 0 || s.offered[0].Kind != delivery.ImportHome {
		t.Fatalf("the new offers are %+v", s.offered)
	}
	s.takeAll()
	if s.takeAll(); !slices.Equal(*outcomes, []error{nil}) {
		t.Errorf("it has ended with %v", *outcomes)
	}
}

func TestAStandbyRefusesEventsThatAreNotFromABackup(t *testing.T) {
	s := newStage(t)
	s.layout.Coverage.Standby = new(region.Standby)
	if outcomes := s.importOne(); !slices.Equal(*outcomes, []error{ErrStandby}) || len(s.offered) > 0 {
		t.Errorf("it has ended with %v, after %d offers", *outcomes, len(s.offered))
	}
}

func TestARestedOfferWaitsForThePaceOnlyWhileCallsAreHarmed(t *testing.T) {
	for _, harmed := range []bool{false, true} {
		s := newStage(t)
		s.pace.rate = importRate{bytesPerSecond: leastImportRate, harmed: harmed, reviewedAt: s.pace.loop.Now()}
		for range 3 {
			offer := delivery.Offer{Kind: delivery.Backfill, Rows: make([]byte, leastImportRate), Rested: true}
			s.Offer(s.layout.Shards[0].ID, offer, func() bool { return true }, func(bool) {})
		}
		if s.Run(reviewEvery / 2); len(s.offered) == 3 == harmed {
			t.Errorf("that calls are harmed is %t, and %d offers have left", harmed, len(s.offered))
		}
	}
}
