package sim

import (
	"strings"
	"testing"
	"time"
)

func TestAReplayThatAwaitsAMendSaysSo(t *testing.T) {
	t.Parallel()
	w, _ := packedWorld(t)
	m := w.machines[0]
	w.gentle = false
	bringBack, mend := kill(w.machines[2]), w.network.hinderKind(hindrance{to: m, kind: copyingMessage})
	m.recountDamagedLog(t)
	w.Run(10 * time.Second)
	if s := m.node.Replica(0).Status(); !s.AwaitsMend || !strings.Contains(s.WaitingFor, "damaged") {
		t.Errorf("it awaits a mend: %v; it waits for %s", s.AwaitsMend, s.WaitingFor)
	}
	mend()
	bringBack()
	if w.awaitHealth("after the mend"); m.node.Replica(0).Status().AwaitsMend {
		t.Error("it still awaits a mend")
	}
}
