package security

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
)

// A Role says what a caller may do. Each includes those before it.
type Role uint8

// The roles.
const (
	Nobody Role = iota // health checks only
	Read               // counts and metrics
	Record             // events, whose replies carry counts
	Admin              // everything
)

var roleNames = []string{"none", "read", "record", "admin"}

func (r Role) String() string { return roleNames[r] }

// ParseRole reads the name of a role that a token can have.
func ParseRole(name string) (Role, error) {
	i := slices.Index(roleNames, name)
	if i <= int(Nobody) {
		return Nobody, fmt.Errorf("the role %q isn't read, record or admin", name)
	}
	return Role(i), nil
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
	return t[sha256.Sum256([]byte(token))]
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
