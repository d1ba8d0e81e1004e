package link

import (
	"context"
	"fmt"
	"sync"
)

// dialsAtOnce bounds the dials of all a process's clients to one address. If a thousand handshakes shared a core, all would run out of
// time together, and begin again. The bound is for each address, so that a node which hangs holds up no dial to another.
const dialsAtOnce = 16

var turns sync.Map // for each address, a channel with an element for each dial

// awaitTurn gives up after as long as a handshake may take.
func awaitTurn(ctx context.Context, addr string) (end func(), _ error) {
	found, _ := turns.LoadOrStore(addr, make(chan struct{}, dialsAtOnce))
	dials := found.(chan struct{})
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	select {
	case dials <- struct{}{}:
		return func() { <-dials }, nil
	case <-ctx.Done():
		return nil, fmt.Errorf("waiting for other dials to %s: %w", addr, ctx.Err())
	}
}
