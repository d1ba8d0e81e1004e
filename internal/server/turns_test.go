package server

import (
	"strings"
	"testing"
)

func TestTheOrderOfTurns(t *testing.T) {
	// A name's letter is its host. One that ends in "!" has hung up.
	for name, c := range map[string]struct{ arrivals, want string }{
		"the newest and the oldest alternate":     {"a1 a2 a3 a4 a5", "a5 a1 a4 a2 a3"},
		"a probe passes another host's crowd":     {"a1 a2 a3 a4 p1 a5 a6 a7 a8", "a8 a1 a7 p1 a6 a2 a5 a3 a4"},
		"a crowd of many hosts has its newest go": {"a1 b1 c1 d1", "d1 a1 c1 b1"},
		"those that have hung up use no turn":     {"a1! a2! a3! a4 a5 a6 a7", "a7 a1! a2! a3! a4 a6 a5"},
	} {
		t.Run(name, func(t *testing.T) {
			turns, asked := newTurns(1), map[string]<-chan bool{}
			<-turns.ask("first")
			for who := range strings.FieldsSeq(c.arrivals) {
				asked[who] = turns.ask(who[:1])
			}
			var order []string
			for turns.end(); len(asked) > 0; {
				called := takeCalled(asked)
				if len(called) != 1 {
					t.Fatalf("after %v, these have the one turn: %v", order, called)
				}
				if order = append(order, called[0]); strings.HasSuffix(called[0], "!") {
					turns.decline()
				} else {
					turns.end()
				}
			}
			if got := strings.Join(order, " "); got != c.want {
				t.Errorf("got %s, want %s", got, c.want)
			}
			if turns.free != 1 || len(turns.byHost) > 0 {
				t.Errorf("%d turns are free, and %d hosts are left", turns.free, len(turns.byHost))
			}
		})
	}
}

func takeCalled(asked map[string]<-chan bool) (called []string) {
	for who, turn := range asked {
		select {
		case <-turn:
			called = append(called, who)
			delete(asked, who)
		default:
		}
	}
	return called
}
