package conformance

import (
	"crypto/rand"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/velocity/client"
	"example.com/velocity/internal/tools/devcluster"
)

func (s *session) sendAgain(r request, features want) {
	s.Helper()
	reply := s.send(r)
	s.expect(reply, features)
	if !reply.Duplicate {
		s.Errorf("%+v is not marked as a duplicate", r)
	}
}

func anIDCountsOnce(s *session) {
	e, once := s.auth(fields{"amount": "7"}), want{"auths_10m": 1, "auths_30d": 1, "spend_24h": 7}
	first := s.send(e)
	s.sendAgain(e.at(first.Time), once)
	s.sendAgain(e, once)
	s.sendAgain(e.at(ago(23*time.Hour)), once)
	s.recompute()
	s.sendAgain(e.at(first.Time), once)
	s.expect(s.readCard(), want{"auths_30d": 1, "spend_24h": 7})

	s.expect(s.send(e.with("card", rand.Text())), once)
	s.sendAgain(e.with("email", s.card), want{"auths_30d": 1, "email_events_1h": 1})
}

func aReplayAfterADayCountsOnce(s *session) {
	e, oldest := s.auth(fields{"amount": "7"}), ago(24*time.Hour-25*time.Second)
	once := want{"auths_1m": 1, "auths_30d": 1, "spend_24h": 7}
	s.send(e.at(oldest))
	s.sendAgain(e.at(oldest.Add(24*time.Hour+time.Millisecond)), once)
	s.recompute()
	s.sendAgain(e.at(oldest), once)
	s.expect(s.readCard(), want{"auths_1m": 0, "auths_30d": 1, "spend_24h": 7})
}

func anOutcomeIsAddedLater(s *session) {
	e := s.auth(nil)
	s.expect(s.send(e), want{"auths_1h": 1, "declines_1h": 0})
	s.sendAgain(e.with("outcome", "declined"), want{"auths_1h": 1, "declines_1h": 1})
	s.sendAgain(e.with("outcome", "blocked"), want{"auths_1h": 1, "declines_1h": 1})
	s.sendAgain(e, want{"auths_1h": 1, "declines_1h": 1})
	s.recompute()
	s.expect(s.readCard(), want{"auths_1h": 1, "declines_1h": 1})
}

func theEarliestCopyIsExact(s *session) {
	e, earliest := s.auth(nil), ago(3*time.Hour)
	s.send(e.with("amount", "1").with("merchant", "a"))
	s.send(e.with("amount", "30").with("merchant", "b").at(earliest))
	s.send(e.with("amount", "20").with("merchant", "c").at(earliest))
	s.expect(s.readCard(), want{"auths_30d": 1, "merchants_24h": 1})
	s.recompute()
	s.expect(s.readCard(), want{"auths_10m": 0, "auths_1h": 0, "auths_30d": 1, "spend_24h": 20, "merchants_24h": 1})
}

func aReplyTakesTheEarliestCopy(s *session) {
	e := s.auth(fields{"amount": "5", "merchant": "a"})
	s.send(e.at(ago(time.Hour)))
	s.send(s.auth(fields{"amount": "100", "merchant": "a"}))
	s.sendAgain(e.with("amount", "7").with("merchant", "b"), want{"auths_10m": 2, "spend_10m": 105, "merchants_10m": 1, "spend_24h": 105})
	s.expect(s.readCard(), want{"auths_10m": 1, "spend_10m": 100})
}

func anExtremeFollowsItsCopy(s *session) {
	e := s.auth(fields{"amount": "500"}).at(ago(time.Minute))
	s.send(e)
	s.sendAgain(e.with("amount", "5"), want{"spend_24h": 5, "largest_24h": 5})
	s.send(s.auth(fields{"amount": "3"}))
	s.recompute()
	s.sendAgain(e.with("amount", "2"), want{"spend_24h": 5, "largest_24h": 3})
	s.expect(s.readCard(), want{"spend_24h": 5, "largest_24h": 3})
}

func simultaneousAttempts(s *session) {
	const attempts = 60
	for strict, slack := range map[bool]float64{false: 1.5, true: 1} {
		s.card = rand.Text()
		seen := make([]int64, attempts)
		var sending sync.WaitGroup
		for i := range seen {
			sending.Go(func() {
				e := s.auth(nil)
				e.strict = strict
				reply, err := s.try(e)
				f, _ := reply.Feature("auths_1h")
				seen[i] = f.Value
				if err != nil || f.Status != client.OK {
					s.Errorf("got %+v, %v", reply, err)
				}
			})
		}
		sending.Wait()
		slices.Sort(seen)
		for i, count := range seen {
			if float64(i+1) > slack*float64(count) || count > attempts {
				s.Fatalf("strict %v: %d attempts saw %d or less: %v", strict, i+1, count, seen)
			}
		}
		s.expect(s.readCard(), want{"auths_1h": attempts})
	}
}

func interfacesAndNodesAgree(t *testing.T, cluster *devcluster.Cluster) {
	s := newSession(t, cluster, nil)
	shared, total := s.auth(nil), 1
	for _, way := range interfaces {
		for _, node := range cluster.Nodes {
			s.call = way.connect(t, node.Addr)
			s.expect(s.send(shared), want{"auths_1h": total})
			total++
			s.expect(s.send(s.auth(nil)), want{"auths_1h": total})
		}
	}
}
