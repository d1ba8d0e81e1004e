package security

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// ErrUnauthenticated refuses a caller whose token stands for Nobody.
var ErrUnauthenticated = errors.New("the token is missing, unknown or revoked")

// A Role is a set of things that a caller may do.
type Role uint8

const (
	reading Role = 1 << iota
	recording
	hashing // with recording: being given the hashing secret, and asking replicas directly
	operating
)

// The roles.
const (
	Nobody     = Role(0)            // health checks only
	Read       = reading            // counts and metrics
	Record     = Read | recording   // events, whose replies carry counts
	ClientRead = Read | hashing     // no more than Read, which earlier releases kept from the Go client
	Client     = Record | hashing   // Record, with a Go client that hashes for itself
	Admin      = Client | operating // everything
)

var roleNames = map[Role]string{
	Nobody: "none", Read: "read", Record: "record", ClientRead: "client-read", Client: "client", Admin: "admin",
}

// TokenRoles are the roles that a token can have.
var TokenRoles = []Role{Read, Record, ClientRead, Client, Admin}

func (r Role) String() string { return roleNames[r] }

// Includes reports whether r may do all that other may.
func (r Role) Includes(other Role) bool { return r&other == other }

// ParseRole reads the name of one of TokenRoles.
func ParseRole(name string) (Role, error) {
	i := slices.IndexFunc(TokenRoles, func(r Role) bool { return r.String() == name })
	if i < 0 {
		return Nobody, fmt.Errorf("the role %q isn't one of %v", name, TokenRoles)
	}
	return TokenRoles[i], nil
}

// A Caller is whoever a credential stands for. The zero value is a stranger.
type Caller struct {
	Name string
	Role Role
}

// BearerToken returns the token in the value of an Authorization header, if there is one.
func BearerToken(authorization string) string {
	if scheme, token, _ := strings.Cut(authorization, " "); strings.EqualFold(scheme, "Bearer") {
		return token
	}
	return ""
}

// A tokenTable holds digests, so neither a node's files nor the time of a look-up gives a token away.
type tokenTable map[[sha256.Size]byte]Caller

func (t tokenTable) lookUp(token string) Caller {
	if token == "" {
		return Caller{}
	}
	var room [128]byte // so that a request allocates nothing
	return t[sha256.Sum256(append(room[:0], token...))]
}

func (t tokenTable) includes(other tokenTable) bool {
	for digest := range other {
		if _, found := t[digest]; !found {
			return false
		}
	}
	return true
}

func (t tokenTable) callers() []Caller {
	return slices.SortedFunc(maps.Values(t), func(a, b Caller) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Role, b.Role))
	})
}

func tokenLine(caller Caller, token string) string {
	return fmt.Sprintf("%s %s %x\n", caller.Name, caller.Role, sha256.Sum256([]byte(token)))
}

// parseTokens reads lines of "NAME ROLE SHA256", skipping comments.
func parseTokens(text string) (tokenTable, error) {
	table := tokenTable{}
	for i, line := range strings.Split(text, "\n") {
		words := strings.Fields(line)
		if len(words) == 0 || strings.HasPrefix(words[0], "#") {
			continue
		}
		digest, err := hex.DecodeString(words[len(words)-1])
		if len(words) != 3 || err != nil || len(digest) != sha256.Size {
			return nil, fmt.Errorf("%s, line %d: expected a name, a role and a SHA-256 in hexadecimal", TokensFile, i+1)
		}
		role, err := ParseRole(words[1])
		if err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", TokensFile, i+1, err)
		}
		table[[sha256.Size]byte(digest)] = Caller{words[0], role}
	}
	return table, nil
}
