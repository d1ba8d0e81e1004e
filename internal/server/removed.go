package server

import (
	"crypto/tls"
	"fmt"
	"slices"

	"example.com/velocity/internal/transport/link"
)

// A node's certificate stays valid after its removal. Other nodes believe a peer that their maps lack if it tells of a later
// map, another history or another cluster. So they believe nothing that comes with the certificate of a removed node.
// Without TLS there is nothing to protect, and such a node's word may be the only sign of lost events.

// isRevoked reports that a name in a certificate is that of a node which was removed, and hasn't joined again.
func (v *view) isRevoked(name string) bool {
	return name != "" && v != nil && slices.Contains(v.Removed, name) && v.NodeNamed(name) == nil
}

// refusingRemoved returns settings for dialling that also fail if such a node answers, as at a member's former address.
func (s *server) refusingRemoved(config *tls.Config) *tls.Config {
	verify := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if err := verify(state); err != nil {
			return err
		}
		if name := state.PeerCertificates[0].Subject.CommonName; s.view.Load().isRevoked(name) {
			return fmt.Errorf("%s answers there, and is no longer a member", name)
		}
		return nil
	}
	return config
}

// warnOfRemovedFork is in place of the flags that a member's other history would bring.
func (s *server) warnOfRemovedFork(h *link.Hello) {
	s.quiet.warn("a node that was removed has another history of this cluster; if its folder is yours, `velocity salvage` gets its events back",
		"its_name", h.Name)
}
