package scorers

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"testing"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
	"example.com/velocity/internal/tools/devcluster"
)

func TestMain(m *testing.M) { devtest.Main(m) }

// patient is a budget that a busy machine doesn't miss. Calls with the usual one may be flagged there, but never wrong.
const patient = "30000"

// A scorer is one of the programs, with a card of its own.
type scorer struct {
	card, budget string
	input        io.Writer
	output       *bufio.Reader

	sent, stored, unknown, ok int
}

func start(t *testing.T, program, file, addr, budget string) *scorer {
	command := exec.CommandContext(devtest.Context(t), needs.Program(t, program), file, addr, budget)
	command.Stderr = os.Stderr
	s := &scorer{card: program + "-" + budget, budget: budget, input: must.Get(command.StdinPipe()), output: bufio.NewReader(must.Get(command.StdoutPipe()))}
	must.Succeed(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // it was killed
	return s
}

func (s *scorer) score() error {
	s.sent++
	fmt.Fprintf(s.input, "%s-%d %[1]s\n", s.card, s.sent)
	line, err := s.output.ReadString('\n')
	if err != nil {
		return fmt.Errorf("%s: %w", s.card, err)
	}
	words := strings.Fields(line)
	switch words[1] {
	case "stored":
		s.stored++
	case "unknown":
		s.unknown++
	}
	if words[2] == "flagged" && s.budget != patient {
		return nil
	}
	if count, _ := strconv.Atoi(words[2]); count < max(s.stored, 1) || count > s.stored+s.unknown {
		return fmt.Errorf("after %d stored events and %d unknown ones, got %q", s.stored, s.unknown, line)
	}
	s.ok++
	return nil
}

func TestScorersBehindAProxyOutlastAnyNodesPauseAndDeath(t *testing.T) {
	c := devtest.Start(t, devcluster.Options{TLS: true})
	addr := devtest.StartProxy(t, c, "record").Addr
	var scorers []*scorer
	for program, file := range map[string]string{"java": "Score.java", "node": "score.mjs", "python3": "score.py"} {
		scorers = append(scorers, start(t, program, file, addr, "4"), start(t, program, file, addr, patient))
	}
	// through has every scorer call before, during and after a fault.
	through := func(fault func()) {
		const callsAfter = 50
		var busy, done sync.WaitGroup
		struck := make(chan struct{})
		for _, s := range scorers {
			busy.Add(1)
			done.Go(func() {
				err := s.score()
				busy.Done()
				for after := 0; err == nil && after < callsAfter; err = s.score() {
					select {
					case <-struck:
						after++
					default:
					}
				}
				if err != nil {
					t.Error(err)
				}
			})
		}
		busy.Wait()
		fault()
		close(struck)
		done.Wait()
	}
	for _, n := range c.Nodes {
		through(n.Pause)
		n.Resume()
		must.Succeed(t, n.WaitReady(devtest.Context(t)))
	}
	for _, n := range c.Nodes {
		through(n.Kill)
		devtest.Restart(t, n)
	}
	for _, s := range scorers {
		t.Logf("%s: %d of %d answers were ok", s.card, s.ok, s.sent)
	}
}
