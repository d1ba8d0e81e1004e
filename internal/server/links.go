package server

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/transport/link"
	"example.com/velocity/internal/transport/security"
)

// serveLink runs an incoming link, from another node or from a coordinator, until it ends.
func (s *server) serveLink(c *connection) {
	var hello *link.Hello
	var later bool
	var in incoming
	var caller security.Caller
	conn, err := link.Accept(c.socket, c, c.secure, func(h *link.Hello) (link.Welcome, error) {
		hello, in = h, s.newIncoming(h)
		if err := s.refuseFork(c, h); err != nil {
			return link.Welcome{}, err
		}
		if later = s.isLaterMember(c, h); later {
			s.node.NoteMapVersion(h.MapVersion)
			return link.Welcome{}, nil
		}
		caller = s.identify(c, h.Token)
		return s.admit(c, h, caller)
	})
	c.port.places.greeted(c)
	if errors.Is(err, link.ErrRefused) {
		s.warnOfRefusal(hello != nil && hello.Peer, c.RemoteAddr().String(), err)
	}
	if err != nil {
		return
	}
	if s.view.Load().Large() || hello.Relay {
		conn.ExpectGaps()
	}
	switch {
	case later:
		err = in.receiveLaterMap(conn)
	case !hello.Peer:
		err = in.serveCaller(conn, c, caller)
	case hello.Prompt:
		err = conn.ServeOn(s.loop, func(func([]byte)) link.Handler { return &promptPeer{in} })
	default:
		s.noteWord(hello)
		s.peers.heardFrom(hello.From)
		err = in.receiveBulk(conn, s.node.Receive)
	}
	s.Log.Debug("an incoming link ended", "from", c.RemoteAddr().String(), "error", err)
}

// warnOfRefusal keeps nodes apart from callers, so that a caller which keeps dialling can't hide why a node is refused.
func (e *entrance) warnOfRefusal(ofNode bool, from string, err error) {
	e.quiet.logOnce(fmt.Sprint("refused a link ", ofNode), slog.LevelWarn, "refused a link", "from", from, "error", err)
}

func (s *server) admit(c *connection, h *link.Hello, caller security.Caller) (link.Welcome, error) {
	v := s.view.Load()
	role := caller.Role
	switch {
	case s.Credentials != nil && !c.secure:
		return link.Welcome{}, errNeedsTLS
	case s.isFromRival(c, h, v):
		s.node.NoteRival()
		return link.Welcome{}, fmt.Errorf("%s answers nothing while %q calls it a member of another cluster with this name and secret. "+
			"If that one was given up, stop %[2]q. If not, this one was founded by mistake: export its events, and empty its folders", s.Name, h.Name)
	case s.isPeer(c, h, v) && v.memberFor(h) == nil: // its certificate gives it no role, but it must learn why it is refused
	case role == security.Nobody:
		return link.Welcome{}, errors.Join(errUnauthenticated, c.notANode)
	case !role.Includes(security.Client) && !h.Relay && !h.Introductory():
		return link.Welcome{}, fmt.Errorf("asking replicas directly needs the role %s, not %s", security.Client, role)
	}
	if err := h.Check(v.Map, s.id); err != nil {
		return link.Welcome{}, err
	}
	if h.Peer {
		return link.Welcome{}, s.admitPeer(c, h, v)
	}
	if s.node.Removed() {
		return link.Welcome{}, fmt.Errorf("%s was %w", s.Name, link.ErrRemoved)
	}
	if fromNode := c.nodeName != "" || s.Credentials == nil && h.From != 0; !fromNode {
		c.port.places.admit(c)
		if err := c.port.places.charge(c, caller.Name); err != nil {
			return link.Welcome{}, err
		}
	}
	welcome := link.Welcome{MayWrite: role.Includes(security.Record), MayHash: role.Includes(security.Client), Other: h.OtherMap(v.logged)}
	if !s.clockWrong.Load() {
		welcome.Clock = time.Now().UnixMilli()
	}
	if h.MapVersion < v.Version {
		welcome.Map = v.logged
	}
	if h.Introductory() {
		welcome.Map, welcome.Addrs = v.logged, s.givenAddrs(v)
	}
	if h.Introductory() && welcome.MayHash {
		welcome.Secret = s.Secret
		from := c.RemoteAddr().String()
		s.quiet.logOnce("secret "+caller.Name+" "+hostOf(from), slog.LevelInfo, "handed out the hashing secret", "caller", caller.Name, "from", from)
	}
	return welcome, nil
}

// refuseFork turns away a node of another history, whomever it meant to reach. Other callers check the welcome by themselves.
func (s *server) refuseFork(c *connection, h *link.Hello) error {
	v := s.view.Load()
	switch {
	case h.From == 0 || !v.forksFrom(h):
		return nil
	case s.isPeer(c, h, v) && v.isRevoked(c.nodeName):
		s.warnOfRemovedFork(h)
	case s.isPeer(c, h, v):
		s.node.NoteFork(h.Name)
	case h.Peer:
		return nil // it is refused for what it is
	}
	return fmt.Errorf("%s has %w", s.Name, cluster.ErrForked)
}

func (v *view) forksFrom(h *link.Hello) bool {
	return !v.Provisional() && h.ClusterID == v.ID && v.ForksFrom(h.History())
}

// isPeer reports that a node with this one's cluster name and secret is calling.
func (s *server) isPeer(c *connection, h *link.Hello, v *view) bool {
	genuine := s.Credentials == nil || c.nodeName != "" && c.nodeName == h.Name
	return h.Peer && genuine && h.Cluster == v.Cluster && h.Fingerprint == v.Fingerprint
}

// isFromNode reports that such a node means to reach this one, and isn't known to have been removed.
func (s *server) isFromNode(c *connection, h *link.Hello, v *view) bool {
	return s.isPeer(c, h, v) && h.ToName == s.Name && !v.isRevoked(c.nodeName)
}

// isLaterMember reports that a member with a later map is calling, and that this node's own can't place the two of them.
func (s *server) isLaterMember(c *connection, h *link.Hello) bool {
	v := s.view.Load()
	return s.isFromNode(c, h, v) && !h.Prompt && v.MayBe(h.ClusterID) && h.MapVersion > v.Version &&
		(v.memberFor(h) == nil || h.Check(v.Map, s.id) != nil)
}

// isFromRival reports a call from another cluster's node that this cluster lacks, as when its first nodes were emptied together.
// A caller whose name it has is one of its own nodes, on a former cluster's folder.
func (s *server) isFromRival(c *connection, h *link.Hello, v *view) bool {
	return s.isFromNode(c, h, v) && !v.MayBe(h.ClusterID) && v.NodeNamed(h.Name) == nil
}

// memberFor returns the node that has both the dialer's id and its name, or nil.
func (v *view) memberFor(h *link.Hello) *cluster.Node {
	if n := v.logged.Node(h.From); n != nil && n.Name == h.Name {
		return n
	}
	return nil
}

func (s *server) admitPeer(c *connection, h *link.Hello, v *view) error {
	switch peer := v.memberFor(h); {
	case peer == nil && v.Founded && h.ClusterID == v.ID && h.MapVersion < v.Version:
		return fmt.Errorf("node %d, %q, was %w", h.From, h.Name, link.ErrRemoved)
	case peer == nil:
		return fmt.Errorf("%q is not node %d in the map of %s", h.Name, h.From, s.Name)
	case s.Credentials != nil && c.nodeName != peer.Name:
		return fmt.Errorf("only the certificate of %s can act as that node", peer.Name)
	case h.MapVersion == v.Version && h.MapDigest != v.digest && v.Founded:
		return fmt.Errorf("%s and %s have different maps of one version; the cluster's next map ends that", peer.Name, s.Name)
	case h.MapVersion == v.Version && h.MapDigest != v.digest:
		return fmt.Errorf("%s and %s were first started with different --peers, --features, --seats or --shards", peer.Name, s.Name)
	}
	return nil
}
