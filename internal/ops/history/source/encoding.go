package source

import (
	"bufio"
	"bytes"
	"fmt"
	"io"

	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// UTF16 is the encoding of text with a byte order mark of UTF-16, and the start of the name of either order.
const UTF16 = "utf-16"

// decode returns text as UTF-8, and the encoding that it was turned from. UTF-8 itself passes untouched, and has no name here.
func decode(raw io.Reader, option string) (_ io.Reader, from string, _ error) {
	var decoder transform.Transformer = transform.Nop
	if option != "" {
		encoding, err := htmlindex.Get(option)
		if err != nil {
			return nil, "", fmt.Errorf("--encoding %s: %w", option, err)
		} else if encoding != unicode.UTF8 {
			decoder = encoding.NewDecoder()
			from, _ = htmlindex.Name(encoding) // it has just been found there
		}
	}
	in := bufio.NewReaderSize(raw, peekSize)
	switch mark, _ := in.Peek(len(byteOrderMark)); { // an error comes again with the next read
	case string(mark) == byteOrderMark:
		from = ""
	case bytes.HasPrefix(mark, []byte("\xff\xfe")) || bytes.HasPrefix(mark, []byte("\xfe\xff")):
		from = UTF16
	}
	return transform.NewReader(in, unicode.BOMOverride(decoder)), from, nil
}
