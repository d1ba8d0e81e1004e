package main

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

func TestAListToEraseIsReadAsPeopleSaveIt(t *testing.T) {
	want := []admin.EraseRequest{{Fields: admin.Fields{"card": "c1"}}, {Fields: admin.Fields{"email": "a@b.c"}}}
	for text, problem := range map[string]string{
		"card,email\nc1,a@b.c":                                                "",
		"\xef\xbb\xbfCard;E-mail\r\nc1;a@b.c":                                 "column 2 is none of the fields",
		"\xef\xbb\xbfsep=;\r\nCard;Email;\r\n\"c1\";;\r\n;;\r\n; a@b.c ;\r\n": "",
		"card, email\rc1, a@b.c\r":                                            "",
		"card,email\nc1,\ncard,email\n,a@b.c\n":                               "--joined",
		must.Get(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("card\temail\r\nc1\ta@b.c")): "",
		"card,email\nc1,\nemail,card\na@b.c,\n": "line 3 has a field's name",
		"card,email\nc1":                        "line 2: the row has 1 cells",
		"card\nc1\n\nc2 ":                       `line 4, column "card": the value has spaces`,
		"card\nNULL":                            "--null",
		"card\n4.2E+15":                         "line 2",
		"card\n\"c1":                            "quote",
		"card\ncaf\xe9":                         "--encoding",
		"c1\ncard\nc2":                          "the first line must name the columns",
		"card\n":                                "has no identifier",
		"":                                      "the first line must name the columns",
	} {
		got, err := new(listFlags).read(strings.NewReader(text), featurefile.Reference(), false)
		if problem == "" && (err != nil || !reflect.DeepEqual(got.requests, want)) || !strings.Contains(fmt.Sprint(err), problem) {
			t.Errorf("%q gave %v, %v", text, got, err)
		}
	}
}

func TestALongListIsErasedWholeOrNotAtAll(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 4})
	for i, card := range []string{"listed-0", "listed-19999", "kept"} {
		pay(t, c, fmt.Sprint("payment-", i), card, 1)
	}
	list := []byte("card,ip\n")
	for i := range 20_000 {
		list = fmt.Appendf(list, "listed-%d,\n", i)
	}
	path := filepath.Join(t.TempDir(), "list")
	must.Succeed(t, os.WriteFile(path, append(list, ",nowhere"...), 0o600))
	expectOutput(t, c, "erase --yes --from "+path, 1, "line 20002")
	expectOutput(t, c, "erase", 0, "0 stored")

	must.Succeed(t, os.WriteFile(path, list, 0o600))
	expectOutput(t, c, "erase --from "+path, 1, "card would go from 2 logged events")
	expectOutput(t, c, "erase --yes --wait --from "+path, 0)
	for card, want := range map[string]int{"listed-0": 0, "listed-19999": 0, "kept": 1} {
		if got := explanation(t, c, "card_auths_30d card="+card); got.TotalEvents != want || !got.Matches {
			t.Errorf("%s has %+v", card, got)
		}
	}
	pay(t, c, "payment-1", "listed-19999", 1) // a replay, stamped anew
	if got := explanation(t, c, "card_auths_30d card=listed-19999"); got.TotalEvents != 0 {
		t.Errorf("a replay brought the card back: %+v", got)
	}
}
