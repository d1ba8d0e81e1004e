package security

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Credentials are one node's certificate, the authorities that it trusts and the tokens that it accepts.
// The TLS settings that they hand out follow every Reload.
type Credentials struct {
	dir, node, keyFile string
	current            atomic.Pointer[loaded]
	tokens             atomic.Pointer[tokenTable] // those that are accepted

	mu       sync.Mutex
	listed   tokenTable // in the last whole file, if there has been one
	revoked  tokenTable // those of them that are refused
	lastRead tokenTable // perhaps of a copy in progress
	history  history
	recalled history // as an earlier process left it
	// heardNames are those that any node has accepted each token under.
	heardNames map[string][]string
	writers    *writerWatch
}

type loaded struct {
	certificate tls.Certificate
	roots       *x509.CertPool
	expiry      time.Time
	server      *tls.Config
}

// Load reads a node's files from a credentials folder.
func Load(dir, node string) (*Credentials, error) { return LoadWithKey(dir, node, "") }

// LoadWithKey is Load for a node whose private key is elsewhere, unless keyFile is empty.
func LoadWithKey(dir, node, keyFile string) (*Credentials, error) {
	c := &Credentials{dir: dir, node: node, keyFile: cmp.Or(keyFile, filepath.Join(dir, node+KeySuffix)), history: history{}}
	c.writers = watchWriters(dir)
	c.tokens.Store(new(tokenTable))
	return c, c.Reload()
}

// Reload reads the files again. The certificate and the authorities change only if they fit together, and the tokens only
// if their file is whole. Neither waits for the other, so a bad certificate doesn't hold up a revocation.
// A revocation takes two Reloads.
func (c *Credentials) Reload() error { return errors.Join(c.reloadCertificate(), c.reloadTokens()) }

func (c *Credentials) reloadCertificate() (err error) {
	var l loaded
	if l.roots, err = ReadAuthorities(filepath.Join(c.dir, AuthorityFile)); err != nil {
		return err
	}
	if l.certificate, err = loadPair(c.dir, c.node, c.keyFile); err != nil {
		return err
	}
	if name := l.certificate.Leaf.Subject.CommonName; name != c.node {
		return fmt.Errorf("the certificate of %s was made for %q", c.node, name)
	}
	chain, err := x509.ParseCertificates(bytes.Join(l.certificate.Certificate, nil))
	if err == nil {
		_, err = verify(chain, l.roots, x509.ExtKeyUsageClientAuth)
	}
	if err == nil {
		l.expiry, err = verify(chain, l.roots, x509.ExtKeyUsageServerAuth)
	}
	if err != nil {
		return fmt.Errorf("%s doesn't vouch for the certificate of %s: %w", AuthorityFile, c.node, err)
	}
	l.server = l.serverTLS()
	c.current.Store(&l)
	return nil
}

// verify returns until when the roots vouch for a chain.
func verify(chain []*x509.Certificate, roots *x509.CertPool, use x509.ExtKeyUsage) (until time.Time, _ error) {
	options := x509.VerifyOptions{Roots: roots, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{use}}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	paths, err := chain[0].Verify(options)
	for _, path := range paths {
		first := slices.MinFunc(path, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
		if first.NotAfter.After(until) {
			until = first.NotAfter
		}
	}
	return until, err
}

func (c *Credentials) reloadTokens() error {
	c.mu.Lock()
	wasWritten := c.writers.writing()
	c.mu.Unlock()
	text, err := readText(filepath.Join(c.dir, TokensFile))
	if err != nil {
		return fmt.Errorf("reading the callers' tokens: %w", err)
	}
	tokens, err := parseTokens(string(text))
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(tokens) > 0 || bytes.HasSuffix(text, []byte("\n")) {
		c.readLocked(tokens, wasWritten || c.writers.writing())
	} else if len(c.listed) > 0 {
		return fmt.Errorf("%s is empty or cut short; to revoke every token, leave a whole line of comment in it", TokensFile)
	}
	return nil
}

// Callers lists whom the accepted tokens stand for, by name.
func (c *Credentials) Callers() []Caller { return c.tokens.Load().callers() }

// Caller returns whom a token stands for.
func (c *Credentials) Caller(token string) Caller { return c.tokens.Load().lookUp(token) }

// An Edition equals an earlier one only if every token still stands for the same Caller.
type Edition struct{ tokens *tokenTable }

// Edition returns that of the accepted tokens. Nil Credentials always have the same.
func (c *Credentials) Edition() Edition {
	if c == nil {
		return Edition{}
	}
	return Edition{c.tokens.Load()}
}

// Expiry returns when the node's certificate ends, or an authority that it needs.
func (c *Credentials) Expiry() time.Time { return c.current.Load().expiry }

// ServerTLS returns the settings that incoming connections share. They ask for a certificate and take any, since a caller
// may have one of its own for other services. Only NodeName gives a certificate a meaning.
func (c *Credentials) ServerTLS() *tls.Config { return c.current.Load().server }

func (l *loaded) serverTLS() *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS12,
		Certificates: []tls.Certificate{l.certificate},
		ClientAuth:   tls.RequestClientCert,
		ClientCAs:    l.roots,
		// Only HTTP/2 carries both APIs.
		NextProtos:                  []string{"h2", "http/1.1"},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

// NodeName returns the name of the node that dialled, or "" if a caller did. If the dialer showed a certificate that
// isn't a node's, the error says why. The handshake has proved that the dialer has the certificate's key.
func (c *Credentials) NodeName(state tls.ConnectionState) (string, error) {
	if len(state.PeerCertificates) == 0 {
		return "", nil
	}
	if _, err := verify(state.PeerCertificates, c.current.Load().roots, x509.ExtKeyUsageClientAuth); err != nil {
		return "", fmt.Errorf("the dialer's certificate isn't a node's: %w", err)
	}
	return state.PeerCertificates[0].Subject.CommonName, nil
}

// Covers reports whether callers accept the node's certificate for a host.
func (c *Credentials) Covers(host string) bool {
	return c.current.Load().certificate.Leaf.VerifyHostname(host) == nil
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
			_, err := verify(state.PeerCertificates, c.current.Load().roots, x509.ExtKeyUsageServerAuth)
			return err
		},
	}
}
