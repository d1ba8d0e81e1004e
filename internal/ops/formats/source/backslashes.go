package source

import (
	"strings"

	"golang.org/x/text/transform"
)

// backslashes rewrites the quoted cells of CSV as Spark and MySQL write them: \" becomes "", and \\ becomes \.
type backslashes struct {
	transform.NopResetter
	quoted bool
	inCell bool // that has no quotes, so none can open here
}

func (b *backslashes) Transform(dst, src []byte, atEOF bool) (written, read int, _ error) {
	for ; read < len(src); read++ {
		c, rest := src[read], src[read+1:]
		switch escapes := b.quoted && c == '\\'; {
		case written+2 > len(dst):
			return written, read, transform.ErrShortDst
		case escapes && len(rest) == 0 && !atEOF:
			return written, read, transform.ErrShortSrc
		case escapes && len(rest) > 0 && rest[0] == '"':
			dst[written], c = '"', '"'
			written, read = written+1, read+1
		case escapes && len(rest) > 0 && rest[0] == '\\':
			read++
		case c == '"' && !b.inCell:
			b.quoted = !b.quoted
		case !b.quoted && c != ' ':
			b.inCell = strings.IndexByte(separators+"\r\n", c) < 0
		}
		dst[written] = c
		written++
	}
	return written, read, nil
}
