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

// UTF16 is the start of the name of either byte order.
const UTF16 = "utf-16"

const littleEndian, bigEndian = UTF16 + "le", UTF16 + "be"

// decode returns text as UTF-8, and the encoding that it was turned from. UTF-8 itself passes untouched.
func decode(raw io.Reader, option string) (_ io.Reader, from string, _ error) {
	var decoder transform.Transformer = transform.Nop
	if option != "" {
		encoding, err := htmlindex.Get(option)
		if err != nil {
			return nil, "", fmt.Errorf("--encoding %s: %w", option, err)
		} else if encoding != unicode.UTF8 {
			decoder = encoding.NewDecoder()
		}
	}
	in := bufio.NewReaderSize(raw, peekSize)
	start, _ := in.Peek(len(byteOrderMark)) // an error comes again with the next read
	return transform.NewReader(in, unicode.BOMOverride(decoder)), encodingOf(start, option), nil
}

// encodingOf names that of a text, by its byte order mark or else by the option. UTF-8 has no name here.
func encodingOf(start []byte, option string) (name string) {
	switch encoding, err := htmlindex.Get(option); {
	case bytes.HasPrefix(start, []byte("\xff\xfe")):
		name = littleEndian
	case bytes.HasPrefix(start, []byte("\xfe\xff")):
		name = bigEndian
	case err == nil && encoding != unicode.UTF8 && !bytes.HasPrefix(start, []byte(byteOrderMark)):
		name, _ = htmlindex.Name(encoding) // it has just been found there
	}
	return name
}
