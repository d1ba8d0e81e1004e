package driver

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/tools/load/traffic"
)

// storing answers every request at once.
type storing struct{}

func (storing) Close() {}

func (storing) Bind(x *Exchange) func() {
	return func() {
		x.Reply.Outcome = answer.Stored
		x.Done()
	}
}

func TestAChildThatIsATimeoutBehindSkipsRequestsUntilItHasCaughtUp(t *testing.T) {
	var replies bytes.Buffer
	p := &childProcess{clients: storing{}, schema: new(traffic.Schema), skipper: Skipper{Timeout: time.Hour}, output: &replies}
	generator := new(child)
	var sent []bool
	for number, behind := range []time.Duration{50 * time.Minute, 70 * time.Minute, 50 * time.Minute, time.Minute, 50 * time.Minute} {
		x := &Exchange{Due: time.Now().Add(-behind)}
		x.Done = func() { sent = append(sent, !errors.Is(x.Reply.Err, traffic.ErrNotSent)) }
		generator.inFlight = append(generator.inFlight, x)
		p.start(x.Request.Append(appendDue(binary.AppendUvarint(nil, uint64(number)), x.Due)))
	}
	if _, err := generator.incoming.readOnce(replies.Read, generator.handle); err != nil || !slices.Equal(sent, []bool{true, false, false, true, true}) {
		t.Errorf("whether each was sent: %v, %v", sent, err)
	}
}
