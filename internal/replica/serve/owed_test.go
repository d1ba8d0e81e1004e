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
			p.answers.recent.Add(a)
			ended = append(ended, a)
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

func TestAnAnswerTakesBackOnlyTheRoomOfACompleteCommand(t *testing.T) {
	for _, complete := range []bool{false, true} {
		a := &answer{path: new(Path), to: nobody{}, room: make([]byte, 8), command: new(inline.Command)}
		a.command.Values = a.query().Room
		if complete {
			a.command.Finish(a.command.Values)
		}
		if a.end(); (a.room != nil) != complete {
			t.Errorf("complete is %v, and the answer has room for %d bytes", complete, cap(a.room))
		}
	}
}

func TestTheOldestOpenAnswerIsFoundAmongTheLateOnesFirst(t *testing.T) {
	var owed answers
	late, recent := new(answer), new(answer)
	owed.recent.Add(&answer{done: true})
	if owed.oldest() != nil {
		t.Error("it found one that is done")
	}
	owed.recent.Add(recent)
	if owed.recent.Add(new(answer)); owed.oldest() != recent {
		t.Error("it missed the first recent one that is open")
	}
	if owed.late.PushBack(late); owed.oldest() != late {
		t.Error("it missed the late one")
	}
}
