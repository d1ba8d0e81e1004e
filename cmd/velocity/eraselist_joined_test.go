package main

import (
	"fmt"
	"strings"
	"testing"

	"example.com/velocity/internal/model/feature/featurefile"
)

func TestAListThatWouldEraseOtherIdentifiersIsRefused(t *testing.T) {
	t.Parallel()
	for text, want := range map[string]string{
		"card\na\nbcard\nc\n":             "may end in the header",
		"card\na\nbEmail\nc@d.e\n":        "may end in the header",
		"card\na\nb\uFEFFip\n192.0.2.1\n": "may end in the header",
		"card\na\nbip\n192.0.2.1\n":       "may end in the header",
		"card,\na,\ndevice,\n1001,\n":     "another header",
		"card\r\na\rb\r":                  "line ends",
		"email\na@x.com; b@x.com\n":       "more than an address",
		"email\nAnn <a@x.com>\n":          "more than an address",
		"email\nmailto:a@x.com\n":         "more than an address",
		"card\n\"giftcard\"\nphilip\nb\n": "<nil>",
		"email\no'neil@x.com\n":           "<nil>",
	} {
		if _, err := new(listFlags).read(strings.NewReader(text), featurefile.Reference(), false); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q: got %v, want %s", text, err, want)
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
