package intake

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"example.com/velocity/internal/model/answer"
)

// A Code says what kind of mistake a caller made.
type Code string

// The codes.
const (
	InvalidJSON      Code = "invalid_json"
	InvalidRequest   Code = "invalid_request" // an unknown or repeated key, or one of the wrong type
	InvalidParameter Code = "invalid_parameter"
	InvalidID        Code = "invalid_id"
	InvalidTime      Code = "invalid_time"
	InvalidWindow    Code = "invalid_window"
	UnknownType      Code = "unknown_type"
	UnknownField     Code = "unknown_field"
	UnknownFeature   Code = "unknown_feature"
	TooLarge         Code = "too_large"
)

// An Error is a caller's mistake. The request stored nothing, and sending it again won't help.
type Error struct {
	Code    Code
	Field   string // the part of the request that is wrong, if it is one part
	Message string // names that part too

	declared bool // Field is in the feature file
}

func (e *Error) Error() string { return e.Message }

// Errorf returns an *Error.
func Errorf(code Code, field, format string, args ...any) error {
	return &Error{Code: code, Field: Clip(field), Message: fmt.Sprintf(format, args...)}
}

// fieldErrorf returns a mistake in a field that the feature file declares.
func fieldErrorf(name, format string, args ...any) error {
	return &Error{Code: InvalidRequest, Field: name, Message: fmt.Sprintf("field %q "+format, append([]any{name}, args...)...), declared: true}
}

// requestParts are the names that the API itself gives to the parts of a request.
var requestParts = []string{"", "id", "type", "time", "stamp", "fields", "features", "windows", "hashed", "events", "request", "strict", "timeout_ms"}

// KnownField returns Field, or "..." if the caller made that name up, since it may then be an identifier.
func (e *Error) KnownField() string {
	if e.declared || slices.Contains(requestParts, e.Field) {
		return e.Field
	}
	return "..."
}

// The mistakes that both a decoder and a Request can find.
var (
	ErrID         = Errorf(InvalidID, "id", "id must be a string of 1 to %d bytes of UTF-8", MaxID)
	ErrTimeFormat = Errorf(InvalidTime, "time",
		"time must be RFC 3339, such as 2027-01-05T10:00:00.123Z, or Unix milliseconds as a number")
)

// errUndatedRevision is no InvalidTime, since no other clock or later definitions could make it right.
var errUndatedRevision = Errorf(InvalidRequest, "time", "time is required in a revision, and must be that of the event which it revises")

// Clip shortens a name that a caller sent, so that an error can repeat it. It gives UTF-8, as gRPC's strings must be.
func Clip(name string) string { return strings.ToValidUTF8(fmt.Sprintf("%.64s", name), "\uFFFD") }

// A name is a word with at most four digits. Card numbers, addresses and most tokens aren't.
var nameShape = regexp.MustCompile(`^[\pL_ ](?:[\pL_ .:#%/()-]*\d){0,4}[\pL_ .:#%/()-]*$`)

// Mention is Clip for a place where an identifier may have strayed. It hides what doesn't look like a name.
func Mention(text string) string {
	if text != "" && !nameShape.MatchString(text) {
		return "..."
	}
	return Clip(text)
}

// A Warning names a field whose value was bad, and was left out, or the one because of which no feature counts an event.
type Warning struct {
	Field     string
	Message   string
	Uncounted Cause // empty unless it is the latter
	// Unconfirmed says that it is neither, but from MayLackFeatures.
	Unconfirmed bool
	// Outranked says that it is the OutrankedWarning.
	Outranked bool
}

// LeftOut reports that the warning is of a bad value, which the event was stored without.
func (w Warning) LeftOut() bool { return w.Uncounted == "" && !w.Unconfirmed && !w.Outranked }

// OutrankedWarning is for an event that some feature ignores in favour of another copy of its id.
var OutrankedWarning = Warning{
	Field: "id", Outranked: true,
	Message: "outranked: some feature goes by another copy of this id; to change an event, send its first time and a higher revision",
}

// MayLackFeatures flags a read that has no features by definitions which may be out of date.
func MayLackFeatures(why answer.Reason) Warning {
	return Warning{Field: "features", Message: "the cluster may have features for these fields, and couldn't be asked: " + string(why), Unconfirmed: true}
}
