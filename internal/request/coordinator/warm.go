package coordinator

import (
	"unsafe"

	"example.com/velocity/internal/machine/prefetch"
	"example.com/velocity/internal/request/wire"
)

// A call passes through several cores: its caller's, the sender's, and that of each reply. Fetching the cache lines of a
// whole frame's calls side by side costs far less than missing them one by one.

// SendingBytes is how much of a Call, from its start, beginning and sending it change.
const SendingBytes = unsafe.Offsetof(Call{}.room) + unsafe.Offsetof(room{}.snapshots)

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
			lines.WriteSpan(call.DoneChanges[0])
			lines.WriteSpan(call.DoneChanges[1])
		}
	}
	lines.Issue()
	clear(c.warmed)
	c.warmed = c.warmed[:0]
}
