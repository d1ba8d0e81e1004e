package jsonbody

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/bits"
	"unsafe"

	"github.com/go-json-experiment/json/jsontext"

	"example.com/velocity/internal/coordinator/intake"
)

var (
	// Bad UTF-8 in a field's value must not fail the whole event. Repeated names are found later, and more cheaply.
	syntax = jsontext.AllowInvalidUTF8(true)
	names  = jsontext.AllowDuplicateNames(true)

	errEndsTooSoon = intake.Errorf(intake.InvalidJSON, "", "the body is not valid JSON: it ends too soon")
)

// A cursor walks through JSON. It reads punctuation, strings without escapes and natural numbers, and leaves other values to the library.
type cursor struct {
	bytes []byte
	body  string // the same, which decoded strings are slices of
	at    int

	decoder jsontext.Decoder
	rest    bytes.Buffer // what that reads
}

func (c *cursor) start(body []byte) {
	c.bytes, c.body, c.at = body, unsafe.String(unsafe.SliceData(body), len(body)), 0
}

// peek passes any white space, and returns the next byte, or zero at the end.
func (c *cursor) peek() byte {
	for ; c.at < len(c.body); c.at++ {
		if b := c.body[c.at]; b > ' ' || b != ' ' && b != '\t' && b != '\r' && b != '\n' {
			return b
		}
	}
	return 0
}

// pass requires a punctuation mark.
func (c *cursor) pass(mark byte) error {
	if c.peek() != mark {
		return c.unexpected()
	}
	c.at++
	return nil
}

// unexpected gives only the position, since the input may be an identifier.
func (c *cursor) unexpected() error {
	if c.at >= len(c.body) {
		return errEndsTooSoon
	}
	return intake.Errorf(intake.InvalidJSON, "", "the body is not valid JSON, at byte %d", c.at)
}

// value returns the next value as it was written.
func (c *cursor) value() (string, error) {
	var size int
	if first := c.peek(); first == '"' {
		size = plainStringSize(c.bytes[c.at:])
	} else if first >= '1' && first <= '9' {
		size = naturalSize(c.body[c.at:])
	}
	if size == 0 {
		return c.anyValue()
	}
	c.at += size
	return c.body[c.at-size : c.at], nil
}

// plainStringSize returns zero unless the string that text starts with is whole, and has no escape.
func plainStringSize(text []byte) int {
	for i := 1; i+8 <= len(text); i += 8 {
		if found := specialBytes(binary.LittleEndian.Uint64(text[i:])); found != 0 {
			return sizeIfQuote(text, i+bits.TrailingZeros64(found)/8)
		}
	}
	for i := max(len(text)-8, 1); i < len(text); i++ {
		if text[i] < ' ' || text[i] == '\\' || text[i] == '"' {
			return sizeIfQuote(text, i)
		}
	}
	return 0
}

func sizeIfQuote(text []byte, last int) int {
	if text[last] != '"' {
		return 0
	}
	return last + 1
}

// specialBytes looks for a quote, a backslash or a control character among eight bytes. The lowest bit that it sets is in the
// first of them. Subtracting a limit from a smaller byte sets that byte's top bit, and may disturb only the bytes after it.
func specialBytes(word uint64) uint64 {
	const each = 0x0101010101010101
	below := func(word, limit uint64) uint64 { return (word - limit*each) &^ word & (0x80 * each) }
	return below(word, ' ') | below(word^'"'*each, 1) | below(word^'\\'*each, 1)
}

// naturalSize returns zero unless the number that text starts with has only digits.
func naturalSize(text string) (size int) {
	for size < len(text) && text[size] >= '0' && text[size] <= '9' {
		size++
	}
	if size == len(text) || text[size] == '.' || text[size] == 'e' || text[size] == 'E' {
		return 0
	}
	return size
}

func (c *cursor) anyValue() (string, error) {
	c.rest = *bytes.NewBuffer(c.bytes[c.at:])
	c.decoder.Reset(&c.rest, syntax, names)
	raw, err := c.decoder.ReadValue()
	if err == nil {
		c.at += len(raw)
		return c.body[c.at-len(raw) : c.at], nil
	}
	fault, placed := errors.AsType[*jsontext.SyntacticError](err)
	if !placed || errors.Is(err, io.ErrUnexpectedEOF) {
		return "", errEndsTooSoon
	}
	c.at += int(fault.ByteOffset)
	return "", c.unexpected()
}

// each calls item until the object or list that comes next has ended. It takes null for an empty one.
func (c *cursor) each(open byte, key string, item func() error) error {
	end, want := byte('}'), "an object"
	if open == '[' {
		end, want = ']', "a list"
	}
	if c.peek() != open {
		raw, err := c.value()
		if err != nil || raw == "null" {
			return err
		}
		return intake.Errorf(intake.InvalidRequest, key, "%s must be %s", key, want)
	}
	c.at++
	for more := c.peek() != end; more; {
		if err := item(); err != nil {
			return err
		}
		if more = c.peek() == ','; more {
			c.at++
		}
	}
	return c.pass(end)
}

// name reads an object's next name, and its colon.
func (c *cursor) name() (string, error) {
	if c.peek() != '"' {
		return "", c.unexpected()
	}
	rest := c.body[c.at:]
	if size := plainStringSize(c.bytes[c.at:]); size > 0 && size < len(rest) && rest[size] == ':' { // the usual case, and quicker
		c.at += size + 1
		return rest[1 : size-1], nil
	}
	name, err := c.text("")
	if err != nil {
		return "", err
	}
	return name, c.pass(':')
}

// plainText reads the next value only if that is a string without escapes.
func (c *cursor) plainText() (_ string, ok bool) {
	if c.peek() != '"' {
		return "", false
	}
	size := plainStringSize(c.bytes[c.at:])
	if size == 0 {
		return "", false
	}
	c.at += size
	return c.body[c.at-size+1 : c.at-1], true
}

// text reads the string that is the value of key.
func (c *cursor) text(key string) (string, error) {
	if text, ok := c.plainText(); ok {
		return text, nil
	}
	raw, err := c.value()
	if err != nil {
		return "", err
	}
	if raw[0] != '"' {
		return "", intake.Errorf(intake.InvalidRequest, key, "%s takes a string", key)
	}
	text, _ := unquote(raw) // with escapes left in, it names nothing
	return text, nil
}
