// Package security makes, loads and checks a cluster's certificates, hashing secret and caller tokens.
package security

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
)

// CallerTLS returns settings that trust only the certificate authorities in a PEM file.
func CallerTLS(caFile string) (*tls.Config, error) {
	roots, err := readAuthorities(caFile)
	if err != nil {
		return nil, err
	}
	return &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS13}, nil
}

func readAuthorities(path string) (*x509.CertPool, error) {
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
