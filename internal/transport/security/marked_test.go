package security

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/testing/must"
)

func TestACertificateAndItsKeyMayHaveByteOrderMarks(t *testing.T) {
	dir := t.TempDir()
	must.Succeed(t, Issue(dir, Order{Nodes: map[string][]string{"n1": {"n1.example"}}, Lifetime: time.Hour}))
	for _, suffix := range []string{CertSuffix, KeySuffix} {
		path := filepath.Join(dir, "n1"+suffix)
		must.Succeed(t, os.WriteFile(path, append([]byte("\uFEFF"), must.Get(os.ReadFile(path))...), 0o600))
	}
	if _, err := loadPair(dir, "n1", filepath.Join(dir, "n1"+KeySuffix)); err != nil {
		t.Error(err)
	}
	if hosts := formerHosts(dir, "n1"); !slices.Contains(hosts, "n1.example") {
		t.Errorf("a renewal would keep only %v", hosts)
	}
}
