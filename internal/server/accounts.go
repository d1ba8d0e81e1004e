package server

import (
	"maps"
	"net/http"
	"sync"
	"sync/atomic"

	"example.com/velocity/client"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/server/account"
)

// accounts give each caller a share of the node's pool and of its buffers, so that one's flood doesn't crowd out another's requests.
type accounts struct {
	open func(accountKey) *account.Account

	adding sync.Mutex
	byKey  atomic.Pointer[map[accountKey]*account.Account] // never changed in place
}

// An accountKey names an account. A caller has one on each front thread, since an account's client belongs to one thread. All
// of a caller's accounts share its memory.
type accountKey struct {
	caller string
	front  host.Rounds
}

// openAccounts sets the accounts up. clientOf returns a caller's client, and features says how many features a reply may have.
func (e *entrance) openAccounts(clientOf func(caller string, front host.Rounds) *client.Client, features func() int) {
	const callBytes, featureBytes = 2 << 10, 160 // what a request takes in flight, with its values and its reply
	e.accounts = &accounts{open: func(key accountKey) *account.Account {
		return &account.Account{
			Client: clientOf(key.caller, key.front), Memory: new(e.buffers.For(key.caller)),
			EventBytes: func() int64 { return callBytes + featureBytes*int64(features()) },
			Rejected:   func(mistake error, write bool) { e.noteRejected(key.caller, mistake, write) },
		}
	}}
	e.accounts.byKey.Store(&map[accountKey]*account.Account{})
}

// of returns a caller's account, and opens it on first use. Only that takes a lock.
func (a *accounts) of(key accountKey) *account.Account {
	if known := (*a.byKey.Load())[key]; known != nil {
		return known
	}
	a.adding.Lock()
	defer a.adding.Unlock()
	all := maps.Clone(*a.byKey.Load())
	if all[key] == nil {
		all[key] = a.open(key)
		a.byKey.Store(&all)
	}
	return all[key]
}

func (e *entrance) accountOf(r *http.Request) *account.Account {
	return e.accounts.of(accountKey{e.callerOf(r).Name, e.frontOf(connectionOf(r))})
}

// frontOf returns the thread that serves a connection's usual requests. Whoever has the connection first chooses it.
func (e *entrance) frontOf(c *connection) host.Rounds {
	if c.front == nil {
		c.front = e.fronts.Next()
		c.socket.WaitIn(e.lines[c.front])
	}
	return c.front
}
