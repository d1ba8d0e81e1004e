package inline

import (
	"iter"

	"example.com/velocity/internal/counts/tally"
)

// Copies yields all of a key's copies, in log order. There are none if k is 0.
func (g *Generation) Copies(k KeyRef) iter.Seq[tally.Copy] {
	return func(yield func(tally.Copy) bool) {
		if k == 0 {
			return
		}
		for c := g.key(k).first; c != 0; c = g.Next(c) {
			if !yield(g.copy(c)) {
				return
			}
		}
	}
}
