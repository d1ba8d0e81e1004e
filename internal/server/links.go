package server

import (
	"errors"
	"fmt"
	"log/slog"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/transport/link"
	"example.com/velocity/internal/transport/security"
)

// serveLink runs an incoming link, from another node or from a coordinator, until it ends.
func (s *server) serveLink(c *connection) {
	var hello *link.Hello
	conn, err := link.Accept(c.socket, c, c.secure, func(h *link.Hello) (link.Welcome, error) {
		hello = h
		return s.admit(c, h)
	})
	if errors.Is(err, link.ErrRefused) {
		s.quiet.warn("refused a link", "from", c.RemoteAddr().String(), "error", err)
	}
	if err != nil {
		return
	}
	if s.view.Load().Large() {
		conn.ExpectGaps()
	}
	in := incoming{s, hello}
	switch {
	case !hello.Peer:
		err = conn.ServeOn(s.loop, in.coordinator(func() security.Role { return s.identify(c, hello.Token).Role }))
	case hello.Prompt:
		err = conn.ServeOn(s.loop, func(func([]byte)) link.Handler { return promptPeer{in} })
	default:
		s.peers.heardFrom(hello.From)
		err = in.receiveBulk(conn)
	}
	s.Log.Debug("an incoming link ended", "from", c.RemoteAddr().String(), "error", err)
}

func (s *server) admit(c *connection, h *link.Hello) (link.Welcome, error) {
	v := s.view.Load()
	caller := s.identify(c, h.Token)
	role := caller.Role
	switch {
	case s.Credentials != nil && !c.secure:
		return link.Welcome{}, errNeedsTLS
	case s.isLaterMember(c, h, v):
		s.node.NoteMapVersion(h.MapVersion)
		return link.Welcome{}, fmt.Errorf("%q has a later cluster map, which %s can't get from its --peers; "+
			"if it lost its folder, restart it with --join or its cluster's --peers", h.Name, s.Name)
	case role == security.Nobody:
		return link.Welcome{}, errUnauthenticated
	case !role.Includes(security.ClientRead):
		return link.Welcome{}, fmt.Errorf("the Go client is given the hashing secret, so its token needs the role %s or %s, not %s",
			security.Client, security.ClientRead, role)
	}
	if err := h.Check(v.Map, s.id); err != nil {
		return link.Welcome{}, err
	}
	if h.Peer {
		return link.Welcome{}, s.admitPeer(c, h, v)
	}
	if c.nodeName == "" && !c.countAsCaller() {
		return link.Welcome{}, errTooManyConnections
	}
	welcome := link.Welcome{MayWrite: role.Includes(security.Record)}
	if h.MapVersion < v.Version {
		welcome.Map = v.Map
	}
	if h.Introductory() {
		welcome.Secret = s.Secret
		from := c.RemoteAddr().String()
		s.quiet.logOnce("secret "+caller.Name+" "+hostOf(from), slog.LevelInfo, "handed out the hashing secret", "caller", caller.Name, "from", from)
	}
	return welcome, nil
}

// isLaterMember reports that a node of this cluster is calling, which the first map that this one still has doesn't name.
func (s *server) isLaterMember(c *connection, h *link.Hello, v *view) bool {
	ours := h.Cluster == v.Cluster && h.Fingerprint == v.Fingerprint && v.MayBe(h.ClusterID)
	genuine := h.Peer && ours && (s.Credentials == nil || c.nodeName != "" && c.nodeName == h.Name)
	return genuine && !v.Founded && v.memberFor(h) == nil && h.MapVersion > v.Version
}

// memberFor returns the node that has both the dialer's id and its name, or nil.
func (v *view) memberFor(h *link.Hello) *cluster.Node {
	if n := v.Node(h.From); n != nil && n.Name == h.Name {
		return n
	}
	return nil
}

func (s *server) admitPeer(c *connection, h *link.Hello, v *view) error {
	switch peer := v.memberFor(h); {
	case peer == nil:
		return fmt.Errorf("%q is not node %d in the map of %s", h.Name, h.From, s.Name)
	case s.Credentials != nil && c.nodeName != peer.Name:
		return fmt.Errorf("only the certificate of %s can act as that node", peer.Name)
	case h.MapVersion == v.Version && h.MapDigest != v.digest:
		return fmt.Errorf("%s and %s were first started with different --peers, --features, --seats or --shards", peer.Name, s.Name)
	}
	return nil
}
