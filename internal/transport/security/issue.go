package security

import (
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"example.com/velocity/internal/storage/vfs"
)

const authorityLifetime = 20 * 365 * 24 * time.Hour

// An Order lists the credentials to make.
type Order struct {
	Nodes    map[string][]string // the host names and addresses by which each node is reached
	Callers  []Caller            // in a new folder, none means one for each role, named after it
	Lifetime time.Duration       // of the nodes' certificates
	KeepKeys bool                // renews a certificate for the key that its node has
}

// Issue fills a credentials folder. It renews the nodes' certificates and adds the callers that are new,
// and keeps the authority, the hashing secret, the tokens and the host names that are there.
func Issue(dir string, order Order) error {
	if err := vfs.OS.MkdirAll(dir); err != nil {
		return err
	}
	authority, err := ensureAuthority(dir)
	if err != nil {
		return err
	}
	for name, hosts := range order.Nodes {
		if err := CheckName(name); err != nil {
			return err
		}
		hosts = slices.Concat(hosts, formerHosts(dir, name))
		if err := issue(dir, name, nodeTemplate(name, hosts, order.Lifetime), &authority, order.KeepKeys); err != nil {
			return fmt.Errorf("making the certificate of %s: %w", name, err)
		}
	}
	if err := addCallers(dir, order.Callers); err != nil {
		return err
	}
	return EnsureSecret(filepath.Join(dir, SecretFile))
}

// formerHosts returns the names in a node's present certificate, by which callers may be reaching it.
func formerHosts(dir, name string) []string {
	text, _ := readText(filepath.Join(dir, name+CertSuffix)) // a certificate that is missing or spoiled has none
	block, _ := pem.Decode(text)
	if block == nil {
		return nil
	}
	former, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return nil
	}
	hosts := former.DNSNames
	for _, ip := range former.IPAddresses {
		hosts = append(hosts, ip.String())
	}
	return hosts
}

func ensureAuthority(dir string) (tls.Certificate, error) {
	if _, err := os.Stat(filepath.Join(dir, AuthorityFile)); errors.Is(err, fs.ErrNotExist) {
		authority := template("Velocity cluster authority", authorityLifetime)
		authority.IsCA, authority.MaxPathLenZero, authority.KeyUsage = true, true, x509.KeyUsageCertSign
		if err := issue(dir, authorityName, authority, nil, false); err != nil {
			return tls.Certificate{}, fmt.Errorf("making the certificate authority: %w", err)
		}
	}
	return loadPair(dir, authorityName, filepath.Join(dir, authorityName+KeySuffix))
}

func loadPair(dir, name, keyFile string) (tls.Certificate, error) {
	pair, err := ReadPair(filepath.Join(dir, name+CertSuffix), keyFile)
	if err != nil {
		return pair, fmt.Errorf("loading the certificate and key of %s: %w", name, err)
	}
	return pair, nil
}

// ReadPair is tls.LoadX509KeyPair for files that may have byte order marks.
func ReadPair(certFile, keyFile string) (tls.Certificate, error) {
	certificate, certErr := readText(certFile)
	key, keyErr := readText(keyFile)
	if err := cmp.Or(certErr, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(certificate, key)
}

func template(name string, lifetime time.Duration) *x509.Certificate {
	return &x509.Certificate{
		Subject:               pkix.Name{CommonName: name},
		NotBefore:             time.Now().Add(-24 * time.Hour), // for clocks that are behind
		NotAfter:              time.Now().Add(lifetime),
		KeyUsage:              x509.KeyUsageDigitalSignature,
		BasicConstraintsValid: true,
	}
}

func nodeTemplate(name string, hosts []string, lifetime time.Duration) *x509.Certificate {
	c := template(name, lifetime)
	c.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	hosts = append([]string{"localhost", "127.0.0.1", "::1"}, hosts...)
	slices.Sort(hosts)
	for _, host := range slices.Compact(hosts) {
		if ip := net.ParseIP(host); ip != nil {
			c.IPAddresses = append(c.IPAddresses, ip)
		} else {
			c.DNSNames = append(c.DNSNames, host)
		}
	}
	return c
}

// issue writes a certificate, which signs itself if there is no signer.
func issue(dir, name string, certificate *x509.Certificate, signer *tls.Certificate, keepKey bool) error {
	path := filepath.Join(dir, name+KeySuffix)
	if _, err := os.Stat(path); !keepKey || errors.Is(err, fs.ErrNotExist) {
		if err := writeKey(path); err != nil {
			return err
		}
	}
	key, err := readKey(path)
	if err != nil {
		return err
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: certificate, PrivateKey: key}
	}
	signed, err := x509.CreateCertificate(rand.Reader, certificate, signer.Leaf, key.Public(), signer.PrivateKey)
	if err != nil {
		return err
	}
	return writePEM(filepath.Join(dir, name+CertSuffix), "CERTIFICATE", signed)
}

func writeKey(path string) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	private, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return writePEM(path, "PRIVATE KEY", private)
}

func readKey(path string) (crypto.Signer, error) {
	text, err := readText(path)
	if err != nil {
		return nil, err
	}
	if block, _ := pem.Decode(text); block != nil {
		key, _ := x509.ParsePKCS8PrivateKey(block.Bytes) // nil is no signer
		if signer, ok := key.(crypto.Signer); ok {
			return signer, nil
		}
	}
	return nil, fmt.Errorf("%s holds no PEM key in PKCS #8 that can sign", path)
}

func writePEM(path, kind string, der []byte) error {
	return WritePrivate(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}))
}

func addCallers(dir string, callers []Caller) error {
	path := filepath.Join(dir, TokensFile)
	text, err := readText(path)
	if errors.Is(err, fs.ErrNotExist) {
		text = []byte("# Name, role and the SHA-256 of the token. To revoke one, delete its line beside ca.key, and copy that file to every node.")
		if len(callers) == 0 {
			for _, role := range TokenRoles {
				callers = append(callers, Caller{role.String(), role})
			}
		}
	} else if err != nil {
		return err
	}
	table, err := parseTokens(string(text))
	if err != nil {
		return err
	}
	lines, known := strings.TrimRight(string(text), "\n")+"\n", slices.Collect(maps.Values(table))
	for _, caller := range callers {
		if i := slices.IndexFunc(known, func(c Caller) bool { return c.Name == caller.Name }); i >= 0 {
			if known[i].Role != caller.Role {
				return fmt.Errorf("%s already has the role %s; change or delete its line in %s", caller.Name, known[i].Role, path)
			}
			continue
		}
		token, err := writeToken(dir, caller.Name)
		if err != nil {
			return err
		}
		lines, known = lines+tokenLine(caller, token), append(known, caller)
	}
	return WritePrivate(path, []byte(lines))
}

func writeToken(dir, name string) (string, error) {
	if err := CheckName(name); err != nil {
		return "", err
	}
	token := randomText()
	return token, WritePrivate(filepath.Join(dir, name+TokenSuffix), []byte(token+"\n"))
}

// ReadToken returns the token in a file.
func ReadToken(path string) (string, error) {
	text, err := readText(path)
	if err != nil {
		return "", fmt.Errorf("reading the token: %w", err)
	}
	return strings.TrimSpace(string(text)), nil
}
