package intake

import (
	"strings"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// appendEmail appends the one spelling of a trimmed address. It isn't ok if bytes of it were not UTF-8.
func appendEmail(dst []byte, email string) (_ []byte, ok bool) {
	start := len(dst)
	for i := range len(email) {
		c := email[i]
		if c < ' ' || c > '~' {
			return append(dst[:start], foldUnicode(email)...), !strings.ContainsRune(email, unicode.ReplacementChar)
		}
		if 'A' <= c && c <= 'Z' {
			c += 'a' - 'A'
		}
		dst = append(dst, c)
	}
	return dst, true
}

// foldUnicode drops what can't be seen, and then follows Unicode's compatibility caseless match.
func foldUnicode(text string) string { return strings.Map(capitalCherokee, foldButCherokee(text)) }

// foldButCherokee folds twice, since a character such as ™ turns into capitals only when it is normalised.
// The library swaps the cases of Cherokee letters, so each ends as it was.
func foldButCherokee(text string) string {
	fold := cases.Fold()
	text = norm.NFD.String(strings.Map(dropInvisible, text))
	text = norm.NFKD.String(fold.String(text))
	return strings.TrimSpace(norm.NFKC.String(fold.String(text)))
}

// capitalCherokee follows Unicode, which folds that script to its capitals.
func capitalCherokee(r rune) rune {
	if unicode.Is(unicode.Cherokee, r) {
		return unicode.ToUpper(r)
	}
	return r
}

func dropInvisible(r rune) rune {
	if unicode.In(r, unicode.Cc, unicode.Cf, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point) {
		return -1
	}
	return r
}
