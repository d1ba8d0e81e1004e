package intake

import (
	"testing"
	"unicode"
)

func TestTheCasesOfALetterMakeOneEmail(t *testing.T) {
	for r := range unicode.MaxRune {
		other := unicode.SimpleFold(r)
		if other == r {
			continue
		}
		if one, another := foldUnicode(string(r)+"@example.com"), foldUnicode(string(other)+"@example.com"); one != another {
			t.Errorf("%U and %U fold to %+q and %+q", r, other, one, another)
		}
	}
	if got := foldUnicode("\uab70\u13f8"); got != "\u13a0\u13f0" {
		t.Errorf("Cherokee's small letters fold to %+q", got)
	}
}
