package security

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"
)

// Credentials are one node's certificate, the authorities that it trusts and the tokens that it accepts.
// The TLS settings that they hand out follow every Reload.
type Credentials struct {
	dir, node string
	current   atomic.Pointer[loaded]
}

type loaded struct {
	certificate tls.Certificate
	roots       *x509.CertPool
	tokens      tokenTable
}

// Load reads a node's files from a credentials folder.
func Load(dir, node string) (*Credentials, error) {
	c := &Credentials{dir: dir, node: node}
	return c, c.Reload()
}

// Reload reads the files again. If they don't fit together, as when half of them are replaced, nothing changes.
func (c *Credentials) Reload() (err error) {
	var l loaded
	if l.roots, err = readAuthorities(filepath.Join(c.dir, AuthorityFile)); err != nil {
		return err
	}
	if l.certificate, err = loadPair(c.dir, c.node); err != nil {
		return err
	}
	if name := l.certificate.Leaf.Subject.CommonName; name != c.node {
		return fmt.Errorf("the certificate of %s was made for %q", c.node, name)
	}
	text, err := os.ReadFile(filepath.Join(c.dir, TokensFile))
	if err != nil {
		return fmt.Errorf("reading the callers' tokens: %w", err)
	}
	if l.tokens, err = parseTokens(string(text)); err != nil {
		return err
	}
	c.current.Store(&l)
	return nil
}

// Caller returns whom a token stands for.
func (c *Credentials) Caller(token string) Caller { return c.current.Load().tokens.lookUp(token) }

// Expiry returns when the node's certificate ends.
func (c *Credentials) Expiry() time.Time { return c.current.Load().certificate.Leaf.NotAfter }

// ServerTLS returns the settings for one incoming connection. A certificate is optional, and only nodes have one.
func (c *Credentials) ServerTLS() *tls.Config {
	l := c.current.Load()
	return &tls.Config{
		MinVersion:   tls.VersionTLS12,
		Certificates: []tls.Certificate{l.certificate},
		ClientAuth:   tls.VerifyClientCertIfGiven,
		ClientCAs:    l.roots,
		// gRPC clients offer only HTTP/2, and everyone else then settles on HTTP/1.1.
		NextProtos:                  []string{"http/1.1", "h2"},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

// NodeName returns the name of the node that dialled, or "" if a caller did.
func NodeName(state tls.ConnectionState) string {
	if len(state.VerifiedChains) == 0 {
		return ""
	}
	return state.VerifiedChains[0][0].Subject.CommonName
}

// PeerTLS returns the settings with which this node dials others. Any node of the cluster's authority passes,
// whatever its address: the link's handshake checks that it is the one that was meant.
func (c *Credentials) PeerTLS() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &c.current.Load().certificate, nil
		},
		InsecureSkipVerify: true, // the built-in check can't follow a reload, so VerifyConnection replaces it
		VerifyConnection: func(state tls.ConnectionState) error {
			options := x509.VerifyOptions{Roots: c.current.Load().roots, Intermediates: x509.NewCertPool()}
			for _, intermediate := range state.PeerCertificates[1:] {
				options.Intermediates.AddCert(intermediate)
			}
			_, err := state.PeerCertificates[0].Verify(options)
			return err
		},
	}
}
