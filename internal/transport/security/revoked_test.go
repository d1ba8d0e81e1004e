package security

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"example.com/velocity/internal/testing/must"
)

func TestWhatANodeMakesOfTheTokensThatItFindsAtARestart(t *testing.T) {
	dir, n1 := issued(t)
	path := filepath.Join(dir, TokensFile)
	whole := must.Get(os.ReadFile(path))
	for name, c := range map[string]struct {
		found []byte
		after Role // the admin's, once the whole file is back
	}{
		"the same":                 {whole, Admin},
		"a line was deleted":       {bytes.Replace(whole, []byte("\nadmin "), []byte("\n# "), 1), Nobody},
		"all were":                 {[]byte("# none\n"), Nobody},
		"a line was renamed":       {bytes.Replace(whole, []byte("\nadmin "), []byte("\nops "), 1), Admin},
		"the file is being copied": {nil, Admin},
	} {
		must.Succeed(t, WritePrivate(path, c.found))
		restarted := load(t, dir, "n1")
		must.Succeed(t, restarted.Recall(n1.History()))
		must.Succeed(t, WritePrivate(path, whole))
		must.Succeed(t, restarted.Reload())
		if got := restarted.Caller(token(t, dir, "admin")).Role; got != c.after {
			t.Errorf("%s: the token has the role %v", name, got)
		}
	}
}
