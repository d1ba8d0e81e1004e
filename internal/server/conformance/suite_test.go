package conformance

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/velocity/client"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/tools/devcluster"
)

func TestMain(m *testing.M) { devtest.Main(m) }

func startCluster(t *testing.T, shards int) *devcluster.Cluster {
	return devtest.Start(t, devcluster.Options{Shards: shards, Features: "testdata/features.yaml", CloseAfter: time.Second})
}

var checks = map[string]func(*session){
	"attempt n reads n":                attemptNReadsN,
	"which features apply":             whichFeaturesApply,
	"sum, distinct and filter":         sumDistinctAndFilter,
	"a sum never wraps":                aSumNeverWraps,
	"max, first and last seen":         maxFirstAndLastSeen,
	"canonical identifiers":            canonicalIdentifiers,
	"window edges":                     windowEdges,
	"a reply includes its event":       aReplyIncludesItsEvent,
	"chosen windows":                   chosenWindows,
	"mistakes in windows":              mistakesInWindowsStoreNothing,
	"event time":                       eventTime,
	"an id counts once":                anIDCountsOnce,
	"an extreme follows its copy":      anExtremeFollowsItsCopy,
	"a replay after a day counts once": aReplayAfterADayCountsOnce,
	"an outcome is added later":        anOutcomeIsAddedLater,
	"the earliest copy is exact":       theEarliestCopyIsExact,
	"a reply takes the earliest copy":  aReplyTakesTheEarliestCopy,
	"simultaneous attempts":            simultaneousAttempts,
	"mistakes store nothing":           mistakesStoreNothing,
	"a bad value escapes no counter":   aBadValueEscapesNoCounter,
}

func TestEveryInterface(t *testing.T) {
	t.Parallel()
	t.Run("one shard", func(t *testing.T) { checkEveryInterface(t, 1) })
	t.Run("several shards", func(t *testing.T) { checkEveryInterface(t, 4) })
}

func checkEveryInterface(t *testing.T, shards int) {
	t.Parallel()
	cluster := startCluster(t, shards)
	var running sync.WaitGroup // the checks mostly wait, so more run at once than t.Parallel would allow
	for i, way := range interfaces {
		call := way.connect(t, cluster.Nodes[i%len(cluster.Nodes)].Addr)
		running.Go(func() {
			for name, check := range checks {
				t.Run(way.name+"/"+name, func(t *testing.T) { check(newSession(t, cluster, call)) })
			}
		})
	}
	running.Wait()
	t.Run("interfaces and nodes agree", func(t *testing.T) { interfacesAndNodesAgree(t, cluster) })
	t.Run("JSON values", func(t *testing.T) { jsonValues(newSession(t, cluster, overHTTP(t, cluster.Nodes[0].Addr))) })
}

// A session is one check's view of the cluster, through one interface, with a card that no other check uses.
type session struct {
	*testing.T
	cluster *devcluster.Cluster
	call    caller
	card    string
}

func newSession(t *testing.T, cluster *devcluster.Cluster, call caller) *session {
	return &session{t, cluster, call, rand.Text()}
}

// auth returns a new event on the session's card.
func (s *session) auth(more fields) request {
	r := request{id: rand.Text(), kind: "auth", fields: fields{"card": s.card}}
	maps.Copy(r.fields, more)
	return r
}

func (r request) at(t time.Time) request {
	r.time = t
	return r
}

func (r request) with(name, value string) request {
	r.fields = maps.Clone(r.fields)
	r.fields[name] = value
	return r
}

func ago(d time.Duration) time.Time { return time.Now().Add(-d).Truncate(time.Millisecond) }

// freshAddresses returns an IPv4 address, and the first half of an IPv6 one, that no other check uses.
func freshAddresses() (v4, v6Network string) {
	n := addressesUsed.Add(1)
	return fmt.Sprintf("10.0.%d.%d", n/256, n%256), fmt.Sprintf("2001:db8:abc:%x", n)
}

var addressesUsed atomic.Int32

func (s *session) try(r request) (client.Reply, error) {
	r.timeout = cmp.Or(r.timeout, 30*time.Second)
	return s.call(s.Context(), r)
}

// send requires that an event is stored.
func (s *session) send(r request) client.Reply {
	s.Helper()
	reply, err := s.try(r)
	if err != nil || r.kind != "" && reply.Outcome != client.Stored {
		s.Fatalf("%+v got %+v, %v", r, reply, err)
	}
	return reply
}

func (s *session) readCard() client.Reply {
	s.Helper()
	return s.send(request{fields: fields{"card": s.card}})
}

func (s *session) recompute() {
	s.Helper()
	if result := devtest.Run(s, "recompute", "--addr", s.cluster.Nodes[0].Addr); result.Code != 0 {
		s.Fatalf("recompute: %+v", result)
	}
}

// want maps a feature to its ok value, or to nil for an empty one, a reason if it is unavailable, or absent.
type want map[string]any

const absent = "absent"

func (s *session) expect(reply client.Reply, features want) {
	s.Helper()
	for _, name := range slices.Sorted(maps.Keys(features)) {
		if got := describe(reply, name); got != fmt.Sprint(features[name]) {
			s.Errorf("%s is %s, want %v", name, got, features[name])
		}
	}
}

func describe(reply client.Reply, name string) string {
	switch f, found := reply.Feature(name); {
	case !found:
		return absent
	case f.Status == client.Unavailable:
		return string(f.Reason)
	case f.Status != client.OK:
		return fmt.Sprintf("%+v", f)
	case f.Empty:
		return fmt.Sprint(nil)
	default:
		return strconv.FormatInt(f.Value, 10)
	}
}
