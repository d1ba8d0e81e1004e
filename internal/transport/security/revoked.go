package security

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
)

// A history is every token that a node has accepted, by the hexadecimal of its digest. With it a token whose line was
// deleted stays revoked, though an older copy of the file comes back.
type history map[string]pastToken

type pastToken struct {
	Names   []string `json:"names"` // all that it was accepted under
	Revoked bool     `json:"revoked,omitempty"`
}

// follow notes the tokens that a file lists, and parts them. A name that a revoked token has never had is a deliberate edit, and ends that.
// An accepted token also gets the names that other nodes have known it by.
func (h history) follow(listed tokenTable, heardNames map[string][]string) (accepted, revoked tokenTable) {
	accepted, revoked = tokenTable{}, tokenTable{}
	for digest, caller := range listed {
		key := hex.EncodeToString(digest[:])
		if past := h[key]; !slices.Contains(past.Names, caller.Name) {
			h[key] = pastToken{Names: append(past.Names, caller.Name)}
		}
		if h[key].Revoked {
			revoked[digest] = caller
		} else {
			accepted[digest], h[key] = caller, pastToken{Names: union(h[key].Names, heardNames[key])}
		}
	}
	return accepted, revoked
}

func (h history) revokeAllBut(listed tokenTable) {
	kept := map[string]bool{}
	for digest := range listed {
		kept[hex.EncodeToString(digest[:])] = true
	}
	for key, past := range h {
		if !kept[key] {
			h[key] = pastToken{past.Names, true}
		}
	}
}

// History returns what a later process must Recall, so that revoked tokens stay so.
func (c *Credentials) History() []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	text, _ := json.Marshal(c.history) // it has only strings and booleans
	return text
}

// Recall takes an earlier process's History. Tokens that it accepted, and that the file no longer lists, are revoked
// by the next Reload that finds the same file.
func (c *Credentials) Recall(text []byte) error {
	earlier := history{}
	if err := json.Unmarshal(text, &earlier); err != nil {
		return fmt.Errorf("reading the tokens' history: %w", err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.recalled = earlier
	if maps.Copy(c.history, earlier); c.listed != nil {
		c.acceptLocked(c.listed)
	}
	return nil
}

// Learn takes other nodes' Histories, and revokes each token that more nodes have revoked than accept. So a new or older folder
// revives none, and one node's wrong file spreads to no node that knows better.
func (c *Credentials) Learn(texts [][]byte) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	all := append(make([]history, len(texts)), c.recalled)
	for i, text := range texts {
		if err := json.Unmarshal(text, &all[i]); err != nil {
			return fmt.Errorf("reading another node's history of tokens: %w", err)
		}
	}
	votes, names := map[string]int{}, map[string][]string{}
	c.heardNames = map[string][]string{}
	for _, h := range all {
		for key, past := range h {
			c.heardNames[key] = union(c.heardNames[key], past.Names)
			if past.Revoked {
				votes[key], names[key] = votes[key]+1, union(names[key], past.Names)
			} else {
				votes[key]--
			}
		}
	}
	for key, lead := range votes {
		if lead > 0 { // a name that only this node's file has still allows it again
			c.history[key] = pastToken{names[key], true}
		}
	}
	if c.listed != nil {
		c.acceptLocked(c.listed)
	}
	return nil
}

func union(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// StillRevoked lists the callers whose tokens are refused, though the file has them again.
func (c *Credentials) StillRevoked() []Caller {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.revoked.callers()
}

// readLocked takes one reading of the file. A copy in progress lacks its last lines, so only two readings that agree revoke a token.
// That isn't for good while a writer has the file open.
func (c *Credentials) readLocked(listed tokenTable, beingWritten bool) {
	steady := c.lastRead != nil && maps.Equal(listed, c.lastRead)
	c.lastRead = listed
	if steady && !beingWritten {
		c.history.revokeAllBut(listed)
	}
	if steady || listed.includes(c.listed) {
		c.acceptLocked(listed)
	}
}

func (c *Credentials) acceptLocked(listed tokenTable) {
	accepted, revoked := c.history.follow(listed, c.heardNames)
	c.listed, c.revoked = listed, revoked
	c.tokens.Store(&accepted)
}
