package inspect

import (
	"context"
	"errors"
	"fmt"
)

const (
	// copyBytes is about what an explanation takes for each copy, with its share of the garbage.
	copyBytes = 400
	// PastWeight is what a copy counts for as of an earlier time, when one node may hold it both to send and as received.
	PastWeight = 2
	// Any node has room for many explanations of fewCopies at once.
	fewCopies = 20_000
)

var errNoTurn = errors.New("this node is busy with another large explanation; try again")

// A Room is a node's memory for explanations, whichever nodes ask for them. Large ones have it in turn.
type Room struct {
	mostCopies int
	turn       chan struct{}
}

// NewRoom takes the memory of the node's counters. The node has about half as much again to spare.
func NewRoom(memory int64) *Room {
	return &Room{max(int(memory/2/copyBytes), fewCopies), make(chan struct{}, 1)}
}

// Within keeps the explanations that read makes of a view to the room.
func (r *Room) Within(ctx context.Context, read func(View) error) func(View) error {
	return func(v View) error {
		v.claim = r.Claim(ctx)
		if v.open != nil {
			v.claim.viewEnded = v.Ended()
		}
		defer v.claim.End()
		return read(v)
	}
}

// Claim returns one that waits no longer than ctx lasts.
func (r *Room) Claim(ctx context.Context) *Claim { return &Claim{room: r, unwanted: ctx.Done()} }

// A Claim is one explanation's use of a Room.
type Claim struct {
	room      *Room
	unwanted  <-chan struct{}
	viewEnded <-chan struct{} // may be nil
	hasTurn   bool
}

// Grow may wait until there is room for so many copies. A nil claim always has it.
func (c *Claim) Grow(copies int) error {
	switch {
	case c == nil || copies <= fewCopies:
	case copies > c.room.mostCopies:
		return fmt.Errorf("the key's events are too many or too large to explain within a node's --memory; %w", ErrTooManyEvents)
	case !c.hasTurn:
		select {
		case c.room.turn <- struct{}{}:
			c.hasTurn = true
		case <-c.unwanted:
			return errNoTurn
		case <-c.viewEnded:
			return errNoTurn
		}
	}
	return nil
}

// End lets the next large explanation go on.
func (c *Claim) End() {
	if c.hasTurn {
		<-c.room.turn
	}
}
