package main

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

const decomposedEmail, composedEmail = "jose\u0301@example.com", "jos\u00e9@example.com"

// restoreFirstRelease returns a cluster that has restored a backup of the first release, with one login of an email.
func restoreFirstRelease(t *testing.T, email string) (c *devcluster.Cluster, formerHash string) {
	t.Helper()
	features, backup := filepath.Join(t.TempDir(), "features.yaml"), filepath.Join(t.TempDir(), "backup.jsonl")
	must.Succeed(t, os.WriteFile(features, []byte(`
fields: {email: email, text: key}
features: [{name: logins, events: [login], by: [email], window: 24h}]`), 0o600))
	c = devtest.Start(t, devcluster.Options{Nodes: 1, Features: features})
	sendEvent(t, c, "sample", "login", time.Now(), fmt.Sprintf(`"text": "%s"`, email)) // a key is hashed as it is spelled
	sample := regexp.MustCompile(`"text":"(\w+)".*"hashed":"(\w+)"`).FindStringSubmatch(expectOutput(t, c, "export events", 0))
	now := time.Now().UnixMilli()
	note := fmt.Sprintf(`{"as_of":%d,"kinds":{"email":"email","text":"key"},"types":{"login":0}}`, now)
	row := fmt.Sprintf(`{"id":"old","type":"login","time":%d,"fields":{"email":%q},"hashed":%q,"export_note":%q}`, now, sample[1], sample[2], note)
	must.Succeed(t, os.WriteFile(backup, []byte(row+"\n"), 0o600))
	expectOutput(t, c, "import "+backup, 0, repeatLaterErasures)
	expectOutput(t, c, "accept-loss --yes", 0)
	return c, sample[1]
}

func readEmail(t *testing.T, c *devcluster.Cluster, email string) string {
	t.Helper()
	return call(t, c, c.Nodes[0], http.MethodPost, "/v1/counts?timeout_ms=20000", fmt.Sprintf(`{"fields": {"email": %q}}`, email))
}

func TestAnEmailThatTheFirstReleaseHashedOtherwiseIsFlaggedAndCanBeErased(t *testing.T) {
	t.Parallel()
	c, formerHash := restoreFirstRelease(t, decomposedEmail)
	for _, spelling := range []string{decomposedEmail, composedEmail} {
		if reply := readEmail(t, c, spelling); !strings.Contains(reply, `"backfilling"`) {
			t.Errorf("%+q reads %s", spelling, reply)
		}
	}
	expectOutput(t, c, "explain logins email="+decomposedEmail, 1, "history")
	expectOutput(t, c, "explain logins email=ann@example.com", 0, "is 0")
	expectOutput(t, c, "export events", 0, `"email":"`+formerHash, `\"respelled\"`)

	expectOutput(t, c, "erase email="+decomposedEmail, 1, "email would go from 1 logged event")
	expectOutput(t, c, "erase --yes --wait email="+decomposedEmail, 0)
	if kept := expectOutput(t, c, "export events", 0, `"text":"`+formerHash); strings.Contains(kept, `"email":"`+formerHash) {
		t.Errorf("the former hash is still there: %s", kept)
	}
	expectOutput(t, c, "erase --yes email=m\xfcller@example.com", 0) // only the first release took this
}

func TestACherokeeEmailThatTheSecondReleaseKeptInItsCaseIsFlaggedAndCanBeErased(t *testing.T) {
	t.Parallel()
	const typed, capitals = "\u13a0\uab71@example.com", "\u13a0\u13a1@example.com"
	c, formerHash := restoreFirstRelease(t, typed) // the second's note is the same
	for _, spelling := range []string{typed, capitals} {
		if reply := readEmail(t, c, spelling); !strings.Contains(reply, `"backfilling"`) {
			t.Errorf("%+q reads %s", spelling, reply)
		}
	}
	sendEvent(t, c, "new", "login", time.Now(), `"email": "`+capitals+`"`)
	expectOutput(t, c, "erase --yes --wait email="+typed, 0)
	if kept := expectOutput(t, c, "export events", 0, `"text":"`+formerHash); strings.Contains(kept, `"fields":{"email":"`) {
		t.Errorf("an email is still there: %s", kept)
	}
}

func TestAKeyThatEarlierReleasesHashedOtherwiseCanBeErased(t *testing.T) {
	t.Parallel()
	c, _ := restoreFirstRelease(t, decomposedEmail)
	for sent, former := range map[string]string{`"M\/` + "\xfc\xfc" + `"`: "M/\ufffd\ufffd", "-0": "-0"} {
		sendEvent(t, c, "former"+former, "login", time.Now(), `"text": "`+former+`"`) // which has the hash that they gave it
		body := `{"fields": {"text": ` + sent + `}}`
		if reply := call(t, c, c.Nodes[0], http.MethodPost, "/v1/admin/erase/preview", body); !strings.Contains(reply, `"field":"text"`) {
			t.Errorf("an erasure of %q would take %s", sent, reply)
		}
		call(t, c, c.Nodes[0], http.MethodPost, "/v1/admin/erase", body)
	}
	expectOutput(t, c, "erase --wait", 0)
	if kept := expectOutput(t, c, "export events", 0); strings.Count(kept, `"text":"`) != 1 {
		t.Errorf("more than the sample's key is left: %s", kept)
	}
}

// No request in one spelling tells which others the first release has seen.
func TestAnASCIIEmailIsStaleWhileItMayLackOtherSpellingsFromTheFirstRelease(t *testing.T) {
	t.Parallel()
	c, _ := restoreFirstRelease(t, "\uff41nn@example.com")
	if reply := readEmail(t, c, "ann@example.com"); !strings.Contains(reply, `"status":"stale","value":0`) {
		t.Errorf("an email with one login reads %s", reply)
	}
	expectOutput(t, c, "explain logins email=ann@example.com", 0, "stale (backfilling)")
}

func TestLimitAnErasureMissesAnUnusualSpellingFromTheFirstRelease(t *testing.T) {
	t.Parallel()
	const unusual, notice = "\uff41nn@example.com", "events of release 0.1"
	c, formerHash := restoreFirstRelease(t, unusual)
	stillStored := func() error {
		if strings.Contains(expectOutput(t, c, "export events", 0), `"email":"`+formerHash) {
			return errors.New("the email is still stored")
		}
		return nil
	}
	expectOutput(t, c, "erase --yes --wait email=ann@example.com", 0, notice)
	knownbug.Limit(t, "an erasure misses spellings that release 0.1 hashed apart", stillStored(), "still stored")
	expectOutput(t, c, "erase --yes --wait email="+unusual, 0)
	must.Succeed(t, stillStored())

	newer := devtest.Start(t, devcluster.Options{Nodes: 1})
	for addr, identifier := range map[string]string{c.Nodes[0].Addr: "text=a", newer.Nodes[0].Addr: "email=ann@example.com"} {
		if result := devtest.Run(t, "erase", "--yes", "--addr", addr, identifier); result.Code != 0 || strings.Contains(result.Stderr, notice) {
			t.Errorf("erasing %s gave %+v", identifier, result)
		}
	}
}
