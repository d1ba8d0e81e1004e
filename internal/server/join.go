package server

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/node"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/transport/link"
)

const (
	// A starting node asks up to askedPeers for the cluster's map, and waits askTimeout for one that hangs.
	askedPeers = 5
	askTimeout = 300 * time.Millisecond
)

// join finds the map to start from, and this node in it. A running peer's map is better than the one made from
// this node's settings, which may have been edited since the cluster began.
func (s *server) join(ctx context.Context) (*cluster.Map, error) {
	if err := node.CheckNotSalvaging(vfs.OS, s.DataDir); err != nil {
		return nil, err
	}
	if s.joinedAnew != nil { // which empties the folder, and loses nothing
		if _, err := node.Salvage(vfs.OS, s.DataDir, s.joinedAnew); err != nil {
			return nil, err
		}
	}
	first := s.Map
	stored, err := node.StoredMap(vfs.OS, s.DataDir)
	switch {
	case err != nil:
		return nil, err
	case stored != nil && !stored.Provisional() && len(stored.Nodes) == 1 && len(s.Join)+len(s.Map.Nodes) > 1:
		return nil, fmt.Errorf("%s holds a cluster of one node, which was started without --peers or --join; "+
			"to be a node of another, %s needs an empty folder", s.DataDir, s.Name)
	case stored != nil && (stored.Cluster != s.Map.Cluster || stored.Fingerprint != s.Map.Fingerprint):
		return nil, fmt.Errorf("%s belongs to cluster %s with hashing secret %s, but this node was given cluster %s with hashing secret %s",
			s.DataDir, stored.Cluster, stored.Fingerprint, s.Map.Cluster, s.Map.Fingerprint)
	case s.found != nil:
		first = s.found
	case len(s.Join) > 0:
		if first, err = s.enroll(ctx, stored); err != nil {
			return nil, err
		}
	default:
		if theirs := s.askPeers(ctx); theirs != nil && s.isOurs(theirs, stored) && !theirs.Provisional() {
			first = theirs
		}
	}
	self := first.NodeNamed(s.Name)
	if self == nil {
		return nil, fmt.Errorf("the running cluster has no node named %s; a new node needs --join", s.Name)
	}
	if err := s.checkMove(cmp.Or(stored, first)); err != nil {
		return nil, err
	}
	own := identity{self.ID, s.Name, first.Cluster, first.Fingerprint}
	if s.id, err = checkIdentity(s.DataDir, own); err != nil {
		return nil, err
	}
	edited := stored != nil && stored.Provisional() && first.Provisional() && !bytes.Equal(stored.Encode(), first.Encode())
	if s.id == self.ID && !edited {
		return first, nil
	}
	return first, s.startOver(first, own)
}

// startOver forgets what earlier settings have left in a folder that never belonged to a cluster.
func (s *server) startOver(first *cluster.Map, own identity) error {
	switch forgotten, err := node.ForgetGuess(vfs.OS, s.DataDir); {
	case err != nil:
		return err
	case forgotten:
		s.id = own.ID
		return own.write(s.DataDir)
	case first.Provisional():
		return nil
	}
	return fmt.Errorf("%s was made for node %d, but the cluster's %s is node %d; it needs an empty folder", s.DataDir, s.id, s.Name, own.ID)
}

// checkMove refuses an address that the node's certificate lacks, if it has the former one. Other nodes wouldn't mind,
// so all would seem well while no caller could reach this one.
func (s *server) checkMove(m *cluster.Map) error {
	was, is := m.NodeNamed(s.Name), s.Map.NodeNamed(s.Name)
	if s.Credentials == nil || was == nil || len(s.Join) > 0 || s.Credentials.Covers(hostOf(is.Addr)) || !s.Credentials.Covers(hostOf(was.Addr)) {
		return nil
	}
	return fmt.Errorf("%s moves from %s to %s, which its certificate doesn't name, so callers couldn't reach it: "+
		`run "velocity certs" with the new --peers, and copy its files`, s.Name, was.Addr, is.Addr)
}

// isOurs checks a peer's map against this node's settings and folder. A difference isn't fatal, as the peer may be the wrong one.
func (s *server) isOurs(theirs, stored *cluster.Map) bool {
	switch {
	case theirs.Cluster != s.Map.Cluster || theirs.Fingerprint != s.Map.Fingerprint:
		s.Log.Error("a peer belongs to another cluster or has another hashing secret", "its_cluster", theirs.Cluster)
	case stored != nil && !stored.MayBe(theirs.ID):
		s.Log.Error("this node's folder or a peer's is of a former cluster with the same name and secret, and must be emptied",
			"cluster_id", stored.ID, "its_cluster_id", theirs.ID)
	case stored != nil && theirs.Forks(stored): // the running node finds that out too, and says what to do
	default:
		return true
	}
	return false
}

// An identity says whose data a folder holds.
type identity struct {
	ID          cluster.NodeID `json:"id"`
	Name        string         `json:"name"`
	Cluster     string         `json:"cluster"`
	Fingerprint string         `json:"fingerprint"`
}

func (i identity) String() string {
	return fmt.Sprintf("node %s of cluster %s with hashing secret %s", i.Name, i.Cluster, i.Fingerprint)
}

func (i identity) write(dir string) error {
	text, _ := json.Marshal(i) // strings and a number always encode
	return vfs.WriteAtomic(vfs.OS, filepath.Join(dir, node.IdentityFile), text)
}

// checkIdentity keeps a node from starting on another's data, or under a secret that would make every key read zero.
// It returns the id that the folder was first used with, which an edited list of peers must not change.
func checkIdentity(dir string, self identity) (cluster.NodeID, error) {
	path := filepath.Join(dir, node.IdentityFile)
	text, err := vfs.ReadChecked(vfs.OS, path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, vfs.ErrDamaged) {
		return self.ID, self.write(dir)
	}
	var owner identity
	if err == nil {
		err = json.Unmarshal(text, &owner)
	}
	self.ID = owner.ID
	if err == nil && owner != self {
		err = fmt.Errorf("%s belongs to %v, but this is %v", dir, owner, self)
	}
	return owner.ID, err
}

func (s *server) askPeers(ctx context.Context) *cluster.Map {
	var addrs []string
	for _, i := range rand.Perm(len(s.Map.Nodes)) {
		if n := s.Map.Nodes[i]; n.Name != s.Name && len(addrs) < askedPeers {
			addrs = append(addrs, n.Addr)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	welcome, err := link.Introduce(ctx, addrs, s.peerTLS, link.Hello{From: s.Map.NodeNamed(s.Name).ID})
	if err != nil {
		return nil
	}
	return welcome.Map
}

func (s *server) warnOfIgnoredSettings() {
	given, actual := s.Map, s.node.Map()
	if s.FeaturesFile != "" && !actual.Features.Matches(given.Features) {
		s.Log.Warn("the feature file differs from the cluster's features, which only `velocity features apply` changes", "file", s.FeaturesFile)
	}
	for _, n := range given.Nodes {
		if actual.NodeNamed(n.Name) == nil {
			s.Log.Warn("--peers names a node that isn't in the cluster, whose nodes stay as they are", "peer", n.Name)
		}
	}
}
