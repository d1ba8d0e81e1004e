package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

func TestAListThatWouldEraseOtherIdentifiersIsRefused(t *testing.T) {
	t.Parallel()
	for text, want := range map[string]string{
		"card\na\nbemail\nunknown\n":             "may end in the header",
		"card\na\nbEmail\nc@d.e\n":               "may end in the header",
		"card\na\nb\uFEFFip\n192.0.2.1\n":        "may end in the header",
		"card\na\nbcard\nc\n":                    "may end in the header",
		"fields.card\nbfields.card\nc\n":         "may end in the header",
		"email\na@x.comfields.email\nb@x.com\n":  "may end in the header",
		"card\nbip\ncard\nc\n":                   "may end in the header",
		"card\na\nbip\n192.0.2.1\n":              "may end in the header",
		"card\na\nbip\n\"192.0.2.1\"\n":          "may end in the header",
		"card\na\nbcard;notes\nc;x\n":            "may end in the header",
		"card\na\ndevice\tnotes\nc\tx\n":         "may end in the header",
		"\"card\"\n\"a\"\"device\"\n\"b\"":       "may end in the header",
		"card,device\na,b\ndevice,user\nc,d\n":   "another header",
		"card\na\nemail|5f7c\nemail|philip\nb\n": "<nil>",
		"card,\na,\ndevice,\n1001,\n":            "another header",
		"card\r\na\rb\r":                         "line ends",
		"email\na@x.com; b@x.com\n":              "more than an address",
		"email\nAnn <a@x.com>\n":                 "more than an address",
		"email\nmailto:a@x.com\n":                "more than an address",
		"card\n\"giftcard\"\nphilip\nb\n":        "<nil>",
		"email\no'neil@x.com\n":                  "<nil>",
	} {
		if _, err := new(listFlags).read(strings.NewReader(text), featurefile.Reference(), false); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
	}
}

func TestAValueMayEndInANameByChance(t *testing.T) {
	t.Parallel()
	defs := must.Get(featurefile.Parse("test", []byte("fields: {card: key, bin: key, net: key, email: email, land: label}\n"+
		"features: [{name: n, events: auth, by: card, window: 1h}]")))
	tokens := strings.Repeat("tok_1NvQx8Lk\n", 15)
	for text, sound := range map[string]bool{
		"card\n" + tokens + "tok_1NvQxbin\n" + tokens:            false,
		"card\ntok_1NvQxBiN\n":                                   false,
		"email\nann@example.net\nbob@example.com\n":              true,
		"card\nroland\nann\n":                                    true,
		"card\n" + tokens + "tok_1NvQx8Lkbin\n" + tokens:         false,
		"card\ntok_1NvQy\n" + tokens + "tok_1NvQxbin\n" + tokens: false,
		"card\ntok_1NvQxbin\n" + tokens + tokens:                 false,
	} {
		if _, err := new(listFlags).read(strings.NewReader(text), defs, false); (err == nil) != sound {
			t.Errorf("%q: got %v", text, err)
		}
		if list, err := (&listFlags{OneHeader: true}).read(strings.NewReader(text), defs, false); err != nil || len(list.requests) != strings.Count(text, "\n")-1 {
			t.Errorf("%q with --one-header: got %d requests, %v", text, len(list.requests), err)
		}
	}
}

func TestACellThatEndsInANameNeedsOneHeader(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 1})
	for i, card := range []string{"378282246310005", "t2", "giftcard"} {
		pay(t, c, fmt.Sprint("payment-", i), card, 1)
	}
	path := filepath.Join(t.TempDir(), "list")
	for text, line := range map[string]int{
		strings.Repeat("40000000000000001\n", 25) + "378282246310005" + "ip\n192.0.2.1\n":               27,
		strings.Repeat("4000000000000000001\n", 25) + "378282246310005" + "card\n4111111111111111111\n": 27,
		"t1\nt2" + "card\nt3\n":                        3,
		"t1\nt3" + "ip\nunknown\n192.0.2.1\n":          3,
		strings.Repeat("philip\n", 25) + "t2" + "ip\n": 27,
	} {
		must.Succeed(t, os.WriteFile(path, []byte("card\n"+text), 0o600))
		expectOutput(t, c, "erase --yes --from "+path, 1, fmt.Sprintf("line %d may end in the header", line))
	}
	must.Succeed(t, os.WriteFile(path, []byte("card\ngiftcard\nphilip\nwildcard\n"), 0o600))
	expectOutput(t, c, "erase --yes --one-header --from "+path, 0, "3 stored")
}

func TestAConfirmedErasureOfNothingFails(t *testing.T) {
	t.Parallel()
	c := eraseCommand{Yes: true}
	c.Addr = "127.0.0.1:0"
	if err := c.Run(t.Context()); !strings.Contains(fmt.Sprint(err), "no identifier") {
		t.Errorf("got %v", err)
	}
}
