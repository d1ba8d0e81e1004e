// Package security makes, loads and checks a cluster's certificates, hashing secret and caller tokens.
package security

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"sync"
)

// CallerTLS returns settings that trust only the certificate authorities in a PEM file.
func CallerTLS(caFile string) (*tls.Config, error) {
	roots, err := ReadAuthorities(caFile)
	if err != nil {
		return nil, err
	}
	return &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS13}, nil
}

// FollowCallerTLS returns a function that reads the file anew each time. If that fails, it warns and gives the last settings.
func FollowCallerTLS(caFile string, last *tls.Config, warn func(error)) func() *tls.Config {
	var mu sync.Mutex
	return func() *tls.Config {
		mu.Lock()
		defer mu.Unlock()
		if config, err := CallerTLS(caFile); err != nil {
			warn(err)
		} else {
			last = config
		}
		return last
	}
}

// ReadAuthorities reads a PEM file of them.
func ReadAuthorities(path string) (*x509.CertPool, error) {
	text, err := readText(path)
	if err != nil {
		return nil, fmt.Errorf("reading the certificate authority: %w", err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return roots, nil
}
