package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"

	"example.com/velocity/internal/control"
)

const (
	// podsSought is how many names a rollback looks up, since a pod that is pending has none.
	podsSought = 32
	mapWithin  = 10 * time.Second
)

// rollbackDeletesNodes reports whether some pod from the named one onward has a host name, or is a member.
// The names alone decide if the cluster is down, or the revision had no token.
func (c *removeCommand) rollbackDeletesNodes(ctx context.Context, resolves func(ctx context.Context, host string) bool) bool {
	host, _, _ := net.SplitHostPort(c.IfResolves)
	stem, first := control.SplitNumber(c.Name)
	for n := range podsSought {
		if resolves(ctx, strings.Replace(host, c.Name, fmt.Sprint(stem, first+n), 1)) {
			return true
		}
	}
	client, err := c.admin()
	if err != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, mapWithin)
	defer cancel()
	m, err := client.Map(ctx)
	return err == nil && len(control.Onward(m, c.Name)) > 0
}

func mayResolve(ctx context.Context, host string) bool {
	_, err := net.DefaultResolver.LookupHost(ctx, host)
	failure, ok := errors.AsType[*net.DNSError](err)
	return !ok || !failure.IsNotFound
}
