package serve

import (
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/transport/wire"
)

type nobody struct{}

func (nobody) Reply(*wire.Reply)           {}
func (nobody) Answered(int, time.Duration) {}

func TestAnAnswerIsReusedOnlyIfNothingCanStillAdvanceIt(t *testing.T) {
	for holder, hold := range map[string]func(*answer){
		"":                   func(*answer) {},
		"an earlier command": func(a *answer) { a.reread = true },
		"its command":        func(a *answer) { a.command = new(inline.Command) },
		"the unsynced ones":  func(a *answer) { a.walEnd = 1 },
		"the logged ones":    func(a *answer) { a.awaitsLog = true },
	} {
		p := new(Path)
		var ended []*answer
		for range 2 { // one of two may be discarded
			a := p.answers.takeSpare()
			a.path, a.to, a.command = p, nobody{}, inline.Skipped()
			p.answers.recent, ended = append(p.answers.recent, a), append(ended, a)
			hold(a)
			a.end()
		}
		if slices.Contains(ended, p.answers.takeSpare()) {
			t.Error("an answer was reused while it was among the recent ones")
		}
		p.answers.review(0)
		if reused := slices.Contains(ended, p.answers.takeSpare()); reused != (holder == "") {
			t.Errorf("for an answer that %q holds, reused is %v", holder, reused)
		}
	}
}
