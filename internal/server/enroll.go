package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/transport/link"
)

const (
	introduceTimeout = 2 * time.Second
	enrollAgainAfter = time.Second
)

var errNotInMap = errors.New("its map has yet to list this node")

// enroll returns a map of the running cluster that has this node, and adds the node if need be. It never founds a cluster.
func (s *server) enroll(ctx context.Context, stored *cluster.Map) (*cluster.Map, error) {
	if stored != nil {
		return s.rejoin(ctx, stored)
	}
	listener, err := s.listen() // a node that can't serve mustn't become a member
	if err != nil {
		return nil, err
	}
	_ = listener.Close() // it has accepted nothing
	var called *callers
	for attempt := 0; ; attempt++ {
		m, err := s.askToJoin(ctx, s.Join[attempt%len(s.Join)])
		if err == nil || errors.Is(err, control.ErrRefused) || errors.Is(err, link.ErrRefused) && !errors.Is(err, link.ErrRemoved) {
			return m, err
		}
		s.quiet.warn("can't join the cluster yet", "error", err)
		if attempt+1 == len(s.Join) {
			if called, err = s.listenForCallers(); err != nil {
				return nil, err
			}
			defer called.stop()
		}
		if m := s.askCaller(ctx, called); m != nil {
			return m, nil
		}
		select {
		case <-ctx.Done():
			return nil, cmp.Or(err, ctx.Err())
		case <-time.After(enrollAgainAfter):
		}
	}
}

// askCaller returns the map of a member that has called, if that has this node. The operator didn't name that address,
// so it isn't sent the token.
func (s *server) askCaller(ctx context.Context, called *callers) *cluster.Map {
	if called == nil || called.latest.Load() == nil {
		return nil
	}
	addr := *called.latest.Swap(nil)
	listed, err := s.mapWithSelf(ctx, addr, "")
	if err != nil || s.wasRemovedSince(ctx, listed) {
		return nil
	}
	s.Log.Warn("joined through a member that called this node, since no --join address let it in; those should be present members'",
		"member", addr)
	s.onOneWord = true
	return listed
}

// A formerIDError says that the node must start again, under the id that the control shard has just given it.
type formerIDError struct {
	joined  *cluster.Map
	through string // the address of the member that answered
}

func (*formerIDError) Error() string {
	return "this node took its id from a member that hadn't heard of its removal"
}

// confirmID asks the members in turn to add this node, until the control shard has answered. That changes nothing unless the node
// had been removed.
func (s *server) confirmID(ctx context.Context, halt func(error)) {
	for attempt := 0; ; attempt++ {
		members := s.members().Nodes
		addr := members[attempt%len(members)].Addr
		joined, err := s.sendJoin(ctx, addr, true)
		if err == nil && joined.ID == s.members().ID && joined.NodeNamed(s.Name) != nil && joined.NodeNamed(s.Name).ID != s.id {
			halt(&formerIDError{joined, addr})
		}
		if err == nil || errors.Is(err, control.ErrRefused) {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(enrollAgainAfter):
		}
	}
}

// rejoin needs nobody to answer, since the folder says who this node is.
func (s *server) rejoin(ctx context.Context, stored *cluster.Map) (*cluster.Map, error) {
	newest := stored
	if theirs, err := s.introduce(ctx, s.Join, s.JoinToken); err == nil && s.isOurs(theirs, stored) && theirs.Version > stored.Version {
		newest = theirs
	}
	if was := stored.NodeNamed(s.Name); was == nil || newest.Node(was.ID) == nil {
		return nil, fmt.Errorf("%s isn't the folder of a member named %s; a node that was removed can join again with an empty one",
			s.DataDir, s.Name)
	}
	return newest, nil
}

// askToJoin asks the control shard even if the member's map has this node, since it may have been removed just now.
func (s *server) askToJoin(ctx context.Context, addr string) (*cluster.Map, error) {
	listed, err := s.mapWithSelf(ctx, addr, s.JoinToken)
	if err != nil && !errors.Is(err, errNotInMap) {
		return nil, err
	}
	joined, err := s.sendJoin(ctx, addr, listed != nil)
	if err != nil && listed != nil && !errors.Is(err, control.ErrRefused) {
		if s.wasRemovedSince(ctx, listed) {
			return nil, err
		}
		s.onOneWord = true
		return listed, nil // a member that lost its folder may be needed for a control majority
	} else if err != nil {
		return nil, err
	}
	m, err := s.mapWithSelf(ctx, addr, s.JoinToken) // the reply has the addresses that the node uses, and only a welcome has the map's own
	if self := joined.NodeNamed(s.Name); err == nil && (self == nil || m.Node(self.ID) == nil) {
		return nil, fmt.Errorf("%s: %w", addr, errNotInMap)
	}
	return m, err
}

// wasRemovedSince asks every --join address, since the member that gave a map may be cut off.
func (s *server) wasRemovedSince(ctx context.Context, listed *cluster.Map) bool {
	var asking sync.WaitGroup
	var removed atomic.Bool
	for _, addr := range s.Join {
		asking.Go(func() {
			if m, err := s.introduce(ctx, []string{addr}, s.JoinToken); err == nil && m.Follows(listed) && m.Node(listed.NodeNamed(s.Name).ID) == nil {
				removed.Store(true)
			}
		})
	}
	asking.Wait()
	return removed.Load()
}

func (s *server) sendJoin(ctx context.Context, addr string, isListed bool) (*cluster.Map, error) {
	if isListed {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, introduceTimeout)
		defer cancel()
	}
	client, self := admin.NewClient(addr, s.peerTLS, s.JoinToken), s.Map.NodeNamed(s.Name)
	defer client.Close()
	return client.ChangeNode(ctx, admin.NodeChange{Action: admin.Join, Name: self.Name, Addr: self.Addr, Zone: self.Zone})
}

// mapWithSelf returns a member's map if that has this node.
func (s *server) mapWithSelf(ctx context.Context, addr, token string) (*cluster.Map, error) {
	m, err := s.introduce(ctx, []string{addr}, token)
	if err != nil {
		return nil, err
	}
	self := s.Map.NodeNamed(s.Name)
	if next, err := control.Join(m, self.Name, self.Addr, self.Zone); err != nil {
		return nil, err
	} else if next != nil {
		return nil, fmt.Errorf("%s: %w", addr, errNotInMap)
	}
	return m, nil
}

// introduce returns the map of the first node to answer, if that is of this node's cluster.
func (s *server) introduce(ctx context.Context, addrs []string, token string) (*cluster.Map, error) {
	ctx, cancel := context.WithTimeout(ctx, introduceTimeout)
	defer cancel()
	switch welcome, err := link.Introduce(ctx, addrs, s.peerTLS, link.Hello{Token: token}); {
	case err != nil:
		return nil, err
	case welcome.Map == nil:
		return nil, errors.New("the node sent no cluster map")
	case welcome.Map.Cluster != s.Map.Cluster:
		return nil, fmt.Errorf("%w: --join leads to cluster %q, and --cluster is %q",
			control.ErrRefused, welcome.Map.Cluster, s.Map.Cluster)
	case welcome.Map.Fingerprint != s.Map.Fingerprint:
		return nil, fmt.Errorf("%w: --join leads to a cluster with another hashing secret", control.ErrRefused)
	default:
		return welcome.Map, nil
	}
}
