package link

import (
	"context"
	"crypto/tls"
	"errors"
)

// Introduce returns the first welcome from any of the addresses. It asks all at once, so a hung node delays nothing.
// A welcome with a provisional map is returned only if no better one comes.
func Introduce(ctx context.Context, addrs []string, config *tls.Config, hello Hello) (*Welcome, error) {
	if len(addrs) == 0 {
		return nil, errors.New("no node address was given")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	welcomes, failures := make(chan *Welcome, len(addrs)), make(chan error, len(addrs))
	for _, addr := range addrs {
		go func() {
			conn, welcome, err := Dial(ctx, addr, config, hello)
			if err != nil {
				failures <- err
				return
			}
			conn.Close()
			welcomes <- welcome
		}()
	}
	var all error
	var provisional *Welcome
	for range addrs {
		select {
		case welcome := <-welcomes:
			if welcome.Map == nil || !welcome.Map.Provisional() {
				return welcome, nil
			}
			provisional = welcome
		case err := <-failures:
			all = errors.Join(all, err)
		}
	}
	if provisional != nil {
		return provisional, nil
	}
	return nil, all
}
