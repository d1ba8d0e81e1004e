package link

import (
	"context"
	"crypto/tls"
	"errors"
	"time"
)

// An Answer is a node's welcome, and where it came from.
type Answer struct {
	Conn    *Conn
	Welcome *Welcome
	Addr    string
	// Passed has the errors of the addresses that failed first. Another node may have refused there.
	Passed error
}

// DialAny connects to a node at the first of its addresses to answer. There must be at least one.
// Each is tried once the one before has failed or hung for a moment, since a new address may drop packets until its node has moved.
func DialAny(ctx context.Context, addrs []string, config *tls.Config, hello Hello) (Answer, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers, failures := make(chan Answer), make(chan error, len(addrs))
	dial := func(addr string) {
		conn, welcome, err := Dial(ctx, addr, config, hello)
		if err != nil {
			failures <- err
			return
		}
		select {
		case answers <- Answer{Conn: conn, Welcome: welcome, Addr: addr}:
		case <-ctx.Done():
			conn.Close()
			failures <- ctx.Err()
		}
	}
	var all error
	for started, failed := 0, 0; ; {
		var hung <-chan time.Time
		if started < len(addrs) {
			go dial(addrs[started])
			started, hung = started+1, time.After(staggerDials)
		}
		select {
		case answer := <-answers:
			answer.Passed = all
			return answer, nil
		case err := <-failures:
			if all, failed = errors.Join(all, err), failed+1; failed == len(addrs) {
				return Answer{}, all
			}
		case <-hung:
		}
	}
}
