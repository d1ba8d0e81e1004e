package httpapi

import (
	"bytes"
	"strings"
	"testing"
)

func withLength(digits string) []byte {
	return []byte(strings.Replace(typicalHead, "Length: 2", "Length: "+digits, 1))
}

func TestAHeadIsRepeatedIfOnlyItsLengthDiffers(t *testing.T) {
	var last lastHead
	if _, ok := last.match([]byte("2")); ok {
		t.Error("the zero value matched")
	}
	var first head
	first.parse([]byte(typicalHead))
	last.set([]byte(typicalHead), &first)
	for digits, want := range map[string]int{"2": 2, "16384": 16384, "007": 7, "16385": 0, "0": 0, "": 0, "2 2": 0, "18446744073709551618": 0} {
		input := withLength(digits)
		if h, ok := last.match(append(input, "{}"...)); ok != (want > 0) || ok && (h.bodySize != want || h.size != len(input)) {
			t.Errorf("the length %q gave %+v, %v", digits, h, ok)
		}
	}
	for i := range len(typicalHead) {
		changed := []byte(typicalHead)
		changed[i] = '#'
		_, changedMatches := last.match(changed)
		_, startMatches := last.match([]byte(typicalHead[:i]))
		if changedMatches || startMatches {
			t.Errorf("it matched with byte %d changed (%v), or as the end (%v)", i, changedMatches, startMatches)
		}
	}
}

func FuzzARepeatedHeadMeansWhatParsingWouldFind(f *testing.F) {
	for _, digits := range []string{"310", " 2\t", "2 ", strings.Repeat("0", maxPlainHead) + "2"} {
		f.Add([]byte(typicalHead), withLength(digits))
		f.Add(withLength(digits), withLength("1"+digits))
	}
	f.Add([]byte("POST /v1/counts HTTP/1.1\r\nContent-Length:9\r\nHost: n1\r\n\r\n"), []byte("POST /v1/counts HTTP/1.1\r\nContent-Length:10\r\nHost: n1\r\n\r\n"))
	f.Fuzz(func(t *testing.T, earlier, later []byte) {
		var first, second head
		if first.parse(earlier) != plain {
			return
		}
		var last lastHead
		last.set(earlier, &first)
		if _, ok := last.match(earlier); !ok {
			t.Error("a head doesn't repeat itself")
		}
		h, ok := last.match(later)
		if ok && (second.parse(later) != plain || h.route != second.route || h.size != second.size || h.bodySize != second.bodySize ||
			!bytes.Equal(first.query, second.query) || !bytes.Equal(first.host, second.host) || !bytes.Equal(first.authorization, second.authorization)) {
			t.Errorf("matched %+v after %+v, and parsed %+v", h, first, second)
		}
	})
}
