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
		"card\na\nb\uFEFFip\n192.0.2.1\n":        "another list",
		"card,device\na,b\ndevice,user\nc,d\n":   "another list",
		"card,\na,\ndevice,\n1001,\n":            "another list",
		"card\na\nFields.Email\nb@c.d\n":         "another list",
		"account\nann\naccount\n":                "--joined",
		"card\na\nemail|5f7c\nemail|philip\nb\n": "<nil>",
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

func TestEveryCellOfASoundListIsErased(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		text  string
		flags listFlags
		want  int
	}{
		{text: "card\ngiftcard\ntok_1NvQCaRd\nphilip\n", want: 3},
		{text: "account\nid\nemail|merchant\ncountry\n", want: 3},
		{text: "account\nann\naccount\nmerchant\n", flags: listFlags{OneHeader: true}, want: 3},
		{text: "account\nann\n\uFEFFaccount\nbob\n", flags: listFlags{Joined: true}, want: 2},
	} {
		if list, err := test.flags.read(strings.NewReader(test.text), featurefile.Reference(), false); err != nil || len(list.requests) != test.want {
			t.Errorf("%q: got %d requests, %v", test.text, len(list.requests), err)
		}
	}
}

func TestARepeatedHeaderErasesNothingUntilAnOptionSaysWhatItIs(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 1})
	path := filepath.Join(t.TempDir(), "list")
	must.Succeed(t, os.WriteFile(path, []byte("card\ngiftcard\ncard\nphilip"), 0o600))
	expectOutput(t, c, "erase --yes --from "+path, 1, "line 3 repeats the header")
	expectOutput(t, c, "erase --yes --joined --one-header --from "+path, exitUsage)
	expectOutput(t, c, "erase --yes --joined --from "+path, 0, "2 stored", "no line end", "If you joined")
	expectOutput(t, c, "erase --yes --one-header --from "+path, 0, "5 stored")
}

func TestAConfirmedErasureOfNothingFails(t *testing.T) {
	t.Parallel()
	c := eraseCommand{Yes: true}
	c.Addr = "127.0.0.1:0"
	if err := c.Run(t.Context()); !strings.Contains(fmt.Sprint(err), "no identifier") {
		t.Errorf("got %v", err)
	}
}
