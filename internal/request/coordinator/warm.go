package coordinator

import (
	"example.com/velocity/internal/machine/prefetch"
	"example.com/velocity/internal/request/wire"
)

// A call passes through several cores: its caller's, the sender's, and that of each reply. Fetching the cache lines of a
// whole frame's calls side by side costs far less than missing them one by one.

// Warm lists the lines that beginning and sending a call change.
func (c *Call) Warm(lines *prefetch.List) {
	lines.Write(prefetch.Address(c))
	lines.WriteSpan(prefetch.Value(&c.progress))
	lines.WriteSpan(prefetch.Value(&c.room.parts))
}

// warmAnswered fetches the active calls among those that a frame answers.
func (c *Coordinator) warmAnswered(answers []wire.Answer) {
	var lines prefetch.List
	var seen [1024]bool
	for i := range answers {
		number := answers[i].Number
		if call, mark := *c.slot(number), &seen[number%uint32(len(seen))]; call != nil && !*mark {
			*mark, c.warmed = true, append(c.warmed, call)
			lines.WriteSpan(prefetch.Value(call))
		}
	}
	for _, call := range c.warmed {
		if len(call.replies) > 0 { // so this reply is likely to finish it
			lines.ReadSpan(prefetch.Elements(call.Event))
			lines.WriteSpan(prefetch.Elements(call.Values))
		}
	}
	lines.Issue()
	clear(c.warmed)
	c.warmed = c.warmed[:0]
}
