package security

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"example.com/velocity/internal/storage/vfs"
)

// The files of a credentials folder. A node's are its name with CertSuffix and KeySuffix, a caller's with TokenSuffix.
const (
	AuthorityFile = authorityName + CertSuffix
	SecretFile    = "secret"
	TokensFile    = "tokens"
	CertSuffix    = ".pem"
	KeySuffix     = ".key"
	TokenSuffix   = ".token"

	authorityName = "ca"
)

const minSecretSize = 16

var validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// CheckName returns an error for a node's or caller's name that can't be part of a file name.
func CheckName(name string) error {
	if !validName.MatchString(name) || name == authorityName {
		return fmt.Errorf("the name %q must be 1 to 63 letters, digits, dots, dashes or underscores, and not %q",
			name, authorityName)
	}
	return nil
}

// ReadSecret returns the hashing secret in a file, without the space around it.
func ReadSecret(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("reading the hashing secret: %w", err)
	}
	text = bytes.TrimSpace(text)
	if len(text) < minSecretSize {
		return nil, fmt.Errorf("the hashing secret in %s has fewer than %d characters", path, minSecretSize)
	}
	return text, nil
}

// readText reads a file as an editor or a shell may have saved it: with a byte order mark, and any line ends.
// It isn't for the secret, whose bytes have made a cluster's hashes.
func readText(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	text, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), text)
	return []byte(lineEnds.Replace(string(text))), err
}

var lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")

// EnsureSecret makes a hashing secret unless the file exists.
func EnsureSecret(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return WritePrivate(path, []byte(randomText()+"\n"))
}

func randomText() string { return rand.Text() + rand.Text() }

// WritePrivate replaces a file atomically and durably with one that only its owner can read.
func WritePrivate(path string, data []byte) error {
	return vfs.Publish(vfs.OS, path, func(f vfs.File) error {
		_, err := f.WriteAt(data, 0)
		return err
	})
}
