package admin

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/replica/membership"
)

// AcceptRisk reports which shards were told to resume without proof that they hold every acknowledged event.
type AcceptRisk struct {
	Shards   []cluster.ShardID `json:"shards"`
	Failures []Failure         `json:"failures,omitempty"`
}

// AcceptRisk has those of the named shards that wait for proof resume without it. The name "all" stands for every shard,
// but for the control shard only once a majority of every other is running. stopped names nodes that don't answer, and that the
// operator knows not to be running.
func (c *Client) AcceptRisk(ctx context.Context, shards []string, stopped ...string) (*AcceptRisk, error) {
	return fetch[AcceptRisk](ctx, c, http.MethodPost, acceptRiskPath+"?"+url.Values{"shard": shards, "stopped": stopped}.Encode())
}

func (h *handler) acceptRisk(r *http.Request) (*AcceptRisk, error) {
	f := h.newFanout(h.Node.Map()) // unproven, since this ends outages
	names := r.URL.Query()["shard"]
	isNamed, err := namedShards(f.m, names)
	if err != nil {
		return nil, err
	}
	stopped := r.URL.Query()["stopped"]
	if i := slices.IndexFunc(stopped, func(name string) bool { return f.m.NodeNamed(name) == nil }); i >= 0 {
		return nil, fmt.Errorf("%w: --stopped names %q, which is no node of this cluster", errInvalid, stopped[i])
	}
	a := acceptance{
		fanout: f, report: AcceptRisk{Shards: []cluster.ShardID{}}, beganWith: map[cluster.ShardID][]cluster.NodeID{},
		namesControl: slices.Contains(names, ShardName(cluster.Control)), stopped: stopped, until: time.Now().Add(reopenWithin),
	}
	for due := a.round(r.Context(), h.status(r.Context()), isNamed); len(due) > 0 && r.Context().Err() == nil; {
		time.Sleep(askAgainAfter)
		due = a.round(r.Context(), h.status(r.Context()), func(id cluster.ShardID) bool { return slices.Contains(due, id) })
	}
	return &a.report, nil
}

// reopenWithin is how long replicas have to set damaged logs aside, and to run again.
const reopenWithin = 15 * time.Second

// An acceptance is one run of the command. Only a running replica can accept a risk, so one that awaits a mend is
// first told to give that up, and its shard is taken up again in later rounds.
type acceptance struct {
	fanout       *fanout
	report       AcceptRisk
	namesControl bool
	stopped      []string
	beganWith    map[cluster.ShardID][]cluster.NodeID // the replicas that were present, of each shard that needs more rounds
	until        time.Time
}

// round returns the shards that need another.
func (a *acceptance) round(ctx context.Context, status *Status, isDue func(cluster.ShardID) bool) (again []cluster.ShardID) {
	unheard, patient := unheardShard(a.fanout.m, status.Nodes), time.Now().Before(a.until)
	mayRun := a.mayBeRunning(status.Nodes)
	for _, s := range status.AllShards() {
		beganWith, reopening := a.beganWith[s.ID]
		damaged := s.nodesWhere(func(r ReplicaStatus) bool { return r.AwaitsMend })
		if !isDue(s.ID) || s.State != Unavailable || !s.WaitsForProof() && len(damaged) == 0 && !reopening {
			continue
		}
		present := s.nodesWhere(func(ReplicaStatus) bool { return true })
		started := s.nodesWhere(func(r ReplicaStatus) bool { return r.AwaitsMend || r.Phase != membership.Opening })
		waiting := s.nodesWhere(func(r ReplicaStatus) bool { return r.Phase == membership.Waiting })
		mayRunTwice := len(mayRun) >= cluster.Majority(len(s.Seats))
		switch {
		case s.ID == cluster.Control && unheard != nil && !a.namesControl:
			a.refuse(s.ID, fmt.Sprintf("most of shard %d's nodes are down or starting, "+
				`and this would undo any later change that they know of: start them, or name "control" to go on without them`, unheard.ID))
		case slices.ContainsFunc(beganWith, func(id cluster.NodeID) bool { return !slices.Contains(present, id) }):
			a.refuse(s.ID, "one more has gone down meanwhile: start it, and repeat this command")
		case (len(damaged) > 0 || mayRunTwice) && len(started) < cluster.Majority(len(s.Seats)):
			a.refuse(s.ID, "most of them are down or starting: start a majority, with empty data folders if need be")
		case mayRunTwice:
			a.refuse(s.ID, "enough nodes don't answer to be running it out of reach, and it would then run twice: "+
				"start them, or make sure that they are stopped and add --stopped "+strings.Join(mayRun, ","))
		case len(damaged) > 0 && patient:
			askReplicas[done](ctx, a.fanout, s.ID, damaged, localAcceptRiskPath, "") // the next status shows what came of it
			a.beganWith[s.ID], again = present, append(again, s.ID)
		case reopening && len(waiting) < len(s.Replicas) && patient:
			again = append(again, s.ID)
		case reopening && len(waiting) < cluster.Majority(len(s.Seats)):
			a.refuse(s.ID, "a damaged log is still being set aside: repeat this command")
		default:
			if failures := a.accept(ctx, s.ID, present); len(failures) > 0 && reopening && patient {
				again = append(again, s.ID) // a replica that has just opened has yet to hear its peers
			} else {
				a.report.Failures = append(a.report.Failures, failures...)
			}
		}
	}
	return again
}

// mayBeRunning returns the members that don't answer, and that the operator hasn't said to be stopped. Any of them may hold seats
// under a later map than this one.
func (a *acceptance) mayBeRunning(nodes []NodeStatus) (names []string) {
	for _, n := range nodes {
		if !n.Up && !slices.Contains(a.stopped, n.Name) {
			names = append(names, n.Name)
		}
	}
	return names
}

func (a *acceptance) accept(ctx context.Context, shard cluster.ShardID, present []cluster.NodeID) []Failure {
	accepted, failures := askReplicas[done](ctx, a.fanout, shard, present, localAcceptRiskPath, "")
	if len(accepted) > 0 && !slices.Contains(a.report.Shards, shard) {
		a.report.Shards = append(a.report.Shards, shard)
	}
	return failures
}

func (a *acceptance) refuse(shard cluster.ShardID, why string) {
	a.report.Failures = append(a.report.Failures, Failure{shard, "its nodes", why})
}

func (s *ShardStatus) nodesWhere(holds func(ReplicaStatus) bool) (nodes []cluster.NodeID) {
	for _, r := range s.Replicas {
		if holds(r) {
			nodes = append(nodes, r.NodeID)
		}
	}
	return nodes
}

// unheardShard returns one whose majority may have logged definitions that no running control seat has, or nil.
func unheardShard(m *cluster.Map, nodes []NodeStatus) *cluster.Shard {
	var known uint64
	for _, n := range nodes {
		if slices.Contains(m.Control.Nodes(), n.ID) {
			known = max(known, n.mapVersion)
		}
	}
	for i, s := range m.Shards {
		heard := slices.DeleteFunc(slices.Clone(s.Seats), func(id cluster.NodeID) bool {
			return !slices.ContainsFunc(nodes, func(n NodeStatus) bool { return n.ID == id && n.Up && n.mapVersion <= known })
		})
		if len(heard) < cluster.Majority(len(s.Seats)) {
			return &m.Shards[i]
		}
	}
	return nil
}

// WaitsForProof reports whether the shard will stay unavailable until replicas return, or an operator accepts the risk.
func (s *ShardStatus) WaitsForProof() bool {
	return s.State == Unavailable && slices.ContainsFunc(s.Replicas, func(r ReplicaStatus) bool { return r.Phase == membership.Waiting })
}

func namedShards(m *cluster.Map, names []string) (isNamed func(cluster.ShardID) bool, err error) {
	if len(names) == 0 {
		return nil, fmt.Errorf("%w: name the shards, or all", errInvalid)
	}
	if slices.Contains(names, "all") {
		return func(cluster.ShardID) bool { return true }, nil
	}
	ids := make([]cluster.ShardID, len(names))
	for i, name := range names {
		if ids[i], err = parseShard(m, name); err != nil {
			return nil, err
		}
	}
	return func(id cluster.ShardID) bool { return slices.Contains(ids, id) }, nil
}
