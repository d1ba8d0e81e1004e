package server

import (
	"time"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/server/account"
	"example.com/velocity/internal/transport/security"
	"example.com/velocity/internal/transport/stream"
)

// A visitor is a connection as the front thread that serves it sees it: an httpapi.Caller, and a grpcapi.Caller.
type visitor struct {
	entrance  *entrance
	conn      *connection
	hasPlace  bool
	goodHost  string           // the last that was admitted
	name      string           // of the last caller
	account   *account.Account // that caller's
	callPlace account.OwnPlace

	// The last look-up of a token, which holds for as long as the edition does.
	token   string
	edition security.Edition
	caller  security.Caller
}

func (v *visitor) Thread() host.Rounds { return v.entrance.frontOf(v.conn) }

func (v *visitor) Trickle() *stream.Trickle { return v.entrance.trickles[v.Thread()] }

func (v *visitor) Socket() *stream.Socket { return v.conn.socket.Socket }

func (v *visitor) SetIdle(idle bool) { v.conn.setIdle(idle) }

func (v *visitor) OwnPlace() *account.OwnPlace { return &v.callPlace }

// Identify is called for each request, so that open connections follow a change of the credentials.
func (v *visitor) Identify(token string) (*account.Account, security.Role, error) {
	if token != "" && v.entrance.mustWait(v.conn) {
		return nil, security.Nobody, errAwaitsRevocations
	}
	caller := v.identify(token)
	var err error
	if !v.hasPlace && caller.Role != security.Nobody {
		err = v.conn.port.places.charge(v.conn, caller.Name)
		v.hasPlace = err == nil
	}
	if v.account == nil || v.name != caller.Name {
		v.name, v.account = caller.Name, v.entrance.accounts.of(accountKey{caller.Name, v.Thread()})
	}
	return v.account, caller.Role, err
}

// identify is the entrance's, without the digest of a token that the connection repeats.
func (v *visitor) identify(token string) security.Caller {
	e := v.entrance
	if e.credentials == nil || v.conn.nodeName != "" || e.mustWait(v.conn) {
		return e.identify(v.conn, token)
	}
	if edition := e.credentials.Edition(); token != v.token || edition != v.edition {
		v.token, v.edition, v.caller = token, edition, e.credentials.Caller(token)
	}
	return v.caller
}

func (v *visitor) Admit(hostName, authorization string, write bool) *account.Account {
	if hostName != v.goodHost && !v.entrance.isOwnHost(hostName) {
		return nil
	}
	v.goodHost = hostName
	needed := security.Read
	if write {
		needed = security.Record
	}
	payer, role, err := v.Identify(security.BearerToken(authorization))
	if err != nil || !role.Includes(needed) || v.entrance.lacksTLS(v.conn) {
		return nil
	}
	return payer
}

func (v *visitor) Return(unread []byte, readBy time.Time) {
	v.conn.readBy = readBy
	v.conn.unread = append(unread, v.conn.unread...)
	v.conn.port.http.give(v.conn)
}
