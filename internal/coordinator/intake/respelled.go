package intake

import (
	"net/netip"
	"slices"
	"strings"
	"time"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/region"
)

// FormerEmails returns spellings in which the first release and the second hashed a field as an email: as it is given,
// and as other keyboards type it. There are none if they didn't take it.
func FormerEmails(f Field) (spellings []string) {
	first := firstReleaseEmail(f)
	if first == "" {
		return nil
	} else if strings.ContainsRune(first, unicode.ReplacementChar) {
		return []string{first}
	}
	for _, spelling := range []string{first, norm.NFC.String(first), norm.NFD.String(first), foldButCherokee(f.text)} {
		spellings = append(spellings, cherokeeCases(spelling)...)
	}
	slices.Sort(spellings)
	return slices.Compact(spellings)
}

// mostMixtures bounds the tombstones of one spelling.
const mostMixtures = 256

// cherokeeCases returns a text with its Cherokee letters in every mixture of cases.
// If those are too many, it returns the text as it is, and in each case throughout.
func cherokeeCases(text string) []string {
	capitals := strings.Map(capitalCherokee, text)
	mixtures, small := []string{capitals}, capitals
	for at, r := range capitals {
		if !unicode.Is(unicode.Cherokee, r) {
			continue
		}
		letter := string(unicode.ToLower(r)) // as long as the capital
		lowered := func(text string) string { return text[:at] + letter + text[at+len(letter):] }
		small = lowered(small)
		for _, mixture := range mixtures {
			if len(mixtures) <= mostMixtures {
				mixtures = append(mixtures, lowered(mixture))
			}
		}
	}
	if len(mixtures) > mostMixtures {
		return []string{text, capitals, small}
	}
	return mixtures
}

func firstReleaseEmail(f Field) string {
	if email := strings.TrimSpace(f.formerText()); f.form == textForm && len(email) <= MaxValue {
		return cases.Fold().String(email)
	}
	return ""
}

// FormerKey returns the spelling in which earlier releases hashed a field as a key. It is empty unless that was another than today's.
func FormerKey(f Field) string {
	if f.respelledAsKey() && len(f.formerText()) <= MaxValue {
		return f.formerText()
	}
	return ""
}

func (f *Field) respelledAsKey() bool { return f.mended || f.form == numberForm && f.text == "-0" }

func (f *Field) formerText() string {
	if f.mended {
		return string([]rune(f.text)) // which has U+FFFD for each stray byte
	}
	return f.text
}

// Respelled returns the fields that the first release hashed otherwise, if the cluster may have events from it.
func (r *Request) Respelled() event.FieldMask { return r.respelled }

// noteRespelledEmail notes an email that the first release hashed otherwise, or that isn't ASCII.
// Keyboards differ in how they compose such letters, so it may have been stored in a spelling that the request doesn't show.
func (r *Request) noteRespelledEmail(number uint8, f *Field, canonical []byte) {
	unusual := func(c rune) bool { return c < ' ' || c > '~' }
	if r.defs.Respelled == 0 || !strings.ContainsFunc(f.text, unusual) {
		return
	}
	if former := firstReleaseEmail(*f); former != string(canonical) || strings.ContainsFunc(former, unusual) {
		r.respelled |= 1 << number
	}
}

// OnceMended returns a Text that earlier releases changed before they hashed it: a JSON string with both an escape and a stray byte.
func OnceMended(name, value string) Field {
	return Field{name: name, form: textForm, text: value, mended: true}
}

func (r *Request) noteRespelledKey(number uint8, f *Field) {
	if r.defs.Respelled != 0 && f.respelledAsKey() {
		r.respelled |= 1 << number
	}
}

// noteRespelledNetwork follows the first release in taking every IPv6 address for itself.
func (r *Request) noteRespelledNetwork(number uint8, addr netip.Addr) {
	if r.defs.Respelled != 0 && addr.Is6() && hostBehind(addr) != addr {
		r.respelled |= 1 << number
	}
}

// respelledValue flags the value of a respelled key or member while its window reaches back to the first release.
func (r *Request) respelledValue(f *feature.Feature, value answer.Value, asOf int64) answer.Value {
	if f = r.defs.ForRespelledKey(f); f.Whole(asOf) {
		return value
	}
	return answer.Value{Status: answer.Unavailable, Reason: answer.Backfilling, Progress: r.defs.Percent(f, asOf)}
}

// FlagOtherSpellings makes a value stale if it may lack events that the first release hashed otherwise.
// Any event of the window may be one, so the age spans it.
func FlagOtherSpellings(defs *feature.Set, f *feature.Feature, value answer.Value, asOf int64) answer.Value {
	if (value.Status == answer.OK || value.Status == answer.Stale) && defs.MayLackOtherSpellings(f, asOf) {
		window := time.Duration(asOf-f.WindowStart(asOf)+region.DatedAhead) * time.Millisecond
		value.Status, value.Reason, value.Age = answer.Stale, answer.Backfilling, max(value.Age, window)
	}
	return value
}
