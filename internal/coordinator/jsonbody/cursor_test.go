package jsonbody

import (
	"bytes"
	"encoding/json"
	"testing"
)

// skip walks through any value as a Decoder would.
func (c *cursor) skip() error {
	switch c.peek() {
	case '[':
		return c.each('[', "", c.skip)
	case '{':
		return c.each('{', "", func() error {
			if _, err := c.name(); err != nil {
				return err
			}
			return c.skip()
		})
	}
	_, err := c.value()
	return err
}

func FuzzACursorTakesExactlyJSON(f *testing.F) {
	const whole = " {\"a\" : [10, 0,-1 ,1.5,1e3,2E+1, true,null,\"\\\"\",[],{}],\r\n\t\"\":\"é\"} "
	for i := range len(whole) {
		f.Add(whole[:i])
		for _, b := range []string{"", ",", ":", "0", `"`, "\x00", "}", "]"} {
			f.Add(whole[:i] + b + whole[i+1:])
		}
	}
	f.Fuzz(func(t *testing.T, body string) {
		var c cursor
		c.start([]byte(body))
		err := c.skip()
		c.peek()
		if valid := err == nil && c.at == len(body); valid != json.Valid([]byte(body)) && len(body) < 20_000 { // the library limits depth
			t.Errorf("%q gave %v at %d", body, err, c.at)
		}
	})
}

func TestAStringEndsAtItsFirstSpecialByteWhereverThatIs(t *testing.T) {
	for size := 2; size < 20; size++ {
		for at := 1; at < size; at++ {
			for b := range 256 {
				text := append(append([]byte{'"'}, bytes.Repeat([]byte{'#'}, size-1)...), '"')
				text[at] = byte(b)
				want := len(text)
				if b == '"' {
					want = at + 1
				} else if b < ' ' || b == '\\' {
					want = 0
				}
				if got := plainStringSize(text); got != want {
					t.Fatalf("%q has the size %d, want %d", text, got, want)
				}
			}
		}
	}
}
