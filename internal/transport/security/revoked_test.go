package security

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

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
		must.Succeed(t, restarted.Reload())
		must.Succeed(t, WritePrivate(path, whole))
		must.Succeed(t, restarted.Reload())
		if got := restarted.Caller(token(t, dir, "admin")).Role; got != c.after {
			t.Errorf("%s: the token has the role %v", name, got)
		}
	}
}

// settle gives a node a tokens file that stays as it is.
func settle(t *testing.T, c *Credentials, text []byte) {
	t.Helper()
	must.Succeed(t, WritePrivate(filepath.Join(c.dir, TokensFile), text))
	must.Succeed(t, errors.Join(c.Reload(), c.Reload()))
}

func TestNoNameThatARevokedTokenHasHadBringsItBack(t *testing.T) {
	dir, n1 := issued(t)
	whole := must.Get(os.ReadFile(filepath.Join(dir, TokensFile)))
	for i, step := range []struct {
		name string // "#" revokes it
		want Role
	}{
		{"ops", Admin},
		{"#", Nobody},
		{"admin", Nobody},
		{"ops", Nobody},
		{"again", Admin},
		{"admin", Admin},
		{"#", Nobody},
		{"again", Nobody},
		{"ops", Nobody},
	} {
		settle(t, n1, bytes.Replace(whole, []byte("\nadmin "), []byte("\n"+step.name+" "), 1))
		restarted := load(t, dir, "n1")
		must.Succeed(t, restarted.Recall(n1.History()))
		for _, node := range []*Credentials{n1, restarted} {
			if got := node.Caller(token(t, dir, "admin")).Role; got != step.want {
				t.Fatalf("step %d: as %q the token has the role %v", i, step.name, got)
			}
		}
		n1 = restarted
	}
}

func TestACopyThatIsReadBetweenItsLinesRevokesNothing(t *testing.T) {
	dir, n1 := issued(t)
	path, all := filepath.Join(dir, TokensFile), n1.Callers()
	whole := must.Get(os.ReadFile(path))
	var copied []byte
	for line := range bytes.Lines(whole) {
		copied = append(copied, line...)
		must.Succeed(t, WritePrivate(path, copied))
		restarted := load(t, dir, "n1")
		must.Succeed(t, errors.Join(restarted.Recall(n1.History()), n1.Reload()))
		if got := n1.Callers(); !slices.Equal(got, all) {
			t.Fatalf("with %d bytes copied, the callers are %v", len(copied), got)
		}
		must.Succeed(t, WritePrivate(path, whole))
		must.Succeed(t, restarted.Reload())
		if got := restarted.Callers(); !slices.Equal(got, all) {
			t.Fatalf("after a start with %d bytes copied, the callers are %v", len(copied), got)
		}
	}
}

func TestACopyThatStallsBetweenItsLinesRevokesNothingForGood(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells of writers")
	}
	dir, n1 := issued(t)
	path, all := filepath.Join(dir, TokensFile), n1.Callers()
	whole := must.Get(os.ReadFile(path))
	lastLine := bytes.LastIndexByte(bytes.TrimSpace(whole), '\n') + 1
	copying := must.Get(os.Create(path))
	must.Get(copying.Write(whole[:lastLine]))
	must.Succeed(t, errors.Join(n1.Reload(), n1.Reload()))
	must.Get(copying.Write(whole[lastLine:]))
	must.Succeed(t, errors.Join(copying.Close(), n1.Reload(), n1.Reload()))
	if got := n1.Callers(); !slices.Equal(got, all) {
		t.Errorf("after an unchanged file was copied, the callers are %v", got)
	}
}

func TestANodeTakesARevocationFromMostOfThoseThatKnowTheToken(t *testing.T) {
	dir, strict := issued(t)
	path, lenient := filepath.Join(dir, TokensFile), strict.History()
	older := must.Get(os.ReadFile(path))
	must.Succeed(t, os.WriteFile(path, []byte("# none\n"), 0o600))
	must.Succeed(t, os.Chtimes(path, time.Time{}, time.Now())) // which must not pass for a copy in progress
	must.Succeed(t, errors.Join(strict.Reload(), strict.Reload(), os.WriteFile(path, older, 0o600)))
	revoked, none := strict.History(), []byte("{}")
	for name, c := range map[string]struct {
		own     []byte
		others  [][]byte
		accepts bool
	}{
		"an emptied node":          {none, [][]byte{revoked, none}, false},
		"an older folder":          {lenient, [][]byte{revoked, revoked}, false},
		"beside one mistaken node": {lenient, [][]byte{revoked}, true},
		"emptied beside one":       {none, [][]byte{revoked, lenient}, true},
	} {
		n := load(t, dir, "n1")
		must.Succeed(t, errors.Join(n.Recall(c.own), n.Learn(c.others), n.Reload()))
		if got := n.Callers(); len(got) > 0 != c.accepts {
			t.Errorf("%s: the callers are %v", name, got)
		}
	}
}

func TestAnEmptiedNodeLearnsTheFormerNamesOfATokenThatIsRevokedLater(t *testing.T) {
	dir, peer := issued(t)
	first, none := must.Get(os.ReadFile(filepath.Join(dir, TokensFile))), []byte("# none\n")
	renamed := bytes.Replace(first, []byte("\nadmin "), []byte("\nops "), 1)
	settle(t, peer, renamed)
	for _, atStart := range [][]byte{renamed, none} {
		must.Succeed(t, WritePrivate(filepath.Join(dir, TokensFile), atStart))
		emptied := load(t, dir, "n1")
		must.Succeed(t, emptied.Learn([][]byte{peer.History()}))
		for i, text := range [][]byte{atStart, renamed, none, first} {
			settle(t, emptied, text)
			if got := emptied.Caller(token(t, dir, "admin")).Role; got == Admin != bytes.Equal(text, renamed) {
				t.Errorf("step %d: the token has the role %v", i, got)
			}
		}
	}
}
