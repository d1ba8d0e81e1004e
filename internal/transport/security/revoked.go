package security

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"maps"
)

// A history is every token that a node has accepted, by the hexadecimal of its digest. With it a token whose line was
// deleted stays revoked, though an older copy of the file comes back.
type history map[string]pastToken

type pastToken struct {
	Name    string `json:"name"`
	Revoked bool   `json:"revoked,omitempty"`
}

// follow notes the tokens that a file lists, and parts them. Another name for a revoked token is a deliberate edit, and ends that.
func (h history) follow(listed tokenTable) (accepted, revoked tokenTable) {
	accepted, revoked = tokenTable{}, tokenTable{}
	before := maps.Clone(h)
	for digest, past := range h {
		h[digest] = pastToken{past.Name, true}
	}
	for digest, caller := range listed {
		if key := hex.EncodeToString(digest[:]); before[key] == (pastToken{caller.Name, true}) {
			revoked[digest] = caller
		} else {
			accepted[digest], h[key] = caller, pastToken{Name: caller.Name}
		}
	}
	return accepted, revoked
}

// History returns what a later process must Recall, so that revoked tokens stay so.
func (c *Credentials) History() []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	text, _ := json.Marshal(c.history) // it has only strings and booleans
	return text
}

// Recall takes an earlier process's History. Tokens that it accepted, and that the file no longer lists, are revoked.
func (c *Credentials) Recall(text []byte) error {
	earlier := history{}
	if err := json.Unmarshal(text, &earlier); err != nil {
		return fmt.Errorf("reading the tokens' history: %w", err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if maps.Copy(c.history, earlier); c.listed != nil {
		c.acceptLocked(c.listed)
	}
	return nil
}

// StillRevoked lists the callers whose tokens are refused, though the file has them again.
func (c *Credentials) StillRevoked() []Caller {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.revoked.callers()
}

func (c *Credentials) acceptLocked(listed tokenTable) {
	accepted, revoked := c.history.follow(listed)
	c.listed, c.revoked = listed, revoked
	c.tokens.Store(&accepted)
}
