package security

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"example.com/velocity/internal/testing/must"
)

func TestTokensAndAuthoritiesAreReadAsEditorsSaveThem(t *testing.T) {
	t.Parallel()
	for name, save := range map[string]func(string) string{
		"a byte order mark": func(text string) string { return "\ufeff" + text },
		"lone returns":      func(text string) string { return strings.ReplaceAll(text, "\n", "\r") },
		"UTF-16": func(text string) string {
			return must.Get(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(text, "\n", "\r\n")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			dir, before := issued(t)
			admin := token(t, dir, "admin")
			for _, file := range []string{TokensFile, "admin" + TokenSuffix, authorityName + CertSuffix} {
				path := filepath.Join(dir, file)
				must.Succeed(t, os.WriteFile(path, []byte(save(string(must.Get(os.ReadFile(path))))), 0o600))
			}
			if got, want := len(load(t, dir, "n1").Callers()), len(before.Callers()); got != want || token(t, dir, "admin") != admin {
				t.Errorf("there are %d callers of %d, and the token is the same: %v", got, want, token(t, dir, "admin") == admin)
			}
		})
	}
}
