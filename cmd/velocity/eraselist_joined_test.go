package main

import (
	"fmt"
	"strings"
	"testing"

	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
)

func TestAListThatWouldEraseOtherIdentifiersIsRefused(t *testing.T) {
	t.Parallel()
	for text, want := range map[string]string{
		"card\na\nbcard\nc\n":                    "may end in the header",
		"card\na\nbEmail\nc@d.e\n":               "may end in the header",
		"card\na\nb\uFEFFip\n192.0.2.1\n":        "may end in the header",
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
		"card\n" + tokens + "tok_1NvQxbin\n" + tokens:            true,
		"card\ntok_1NvQxBiN\n":                                   true,
		"email\nann@example.net\nbob@example.com\n":              true,
		"card\nroland\nann\n":                                    true,
		"card\n" + tokens + "tok_1NvQx8Lkbin\n" + tokens:         false,
		"card\ntok_1NvQy\n" + tokens + "tok_1NvQxbin\n" + tokens: false,
		"card\ntok_1NvQxbin\n" + tokens + tokens:                 false,
	} {
		if _, err := new(listFlags).read(strings.NewReader(text), defs, false); (err == nil) != sound {
			t.Errorf("%q: got %v", text, err)
		}
	}
}

func TestAConfirmedErasureOfNothingFails(t *testing.T) {
	t.Parallel()
	c := eraseCommand{Yes: true}
	c.Addr = "127.0.0.1:0"
	if err := c.Run(t.Context()); !strings.Contains(fmt.Sprint(err), "no identifier") {
		t.Errorf("got %v", err)
	}
}
