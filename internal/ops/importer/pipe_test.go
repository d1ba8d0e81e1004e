package importer

import (
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/ops/formats/source"
	"example.com/velocity/internal/testing/historytest"
	"example.com/velocity/internal/testing/must"
)

// Each write is followed by a wait for the whole rows so far, and the last has an amount.
func TestRowsFromAPipeLoadBeforeItEndsAndUntilAnAmountOfUnknownUnit(t *testing.T) {
	t.Parallel()
	first, second := line("a", `"card":"c"`), line("b", `"card":"d"`)
	for name, writes := range map[string][]write{
		"JSON": {{first + "\n" + second[:9], 1}, {second[9:], 2}, {line("c", `"amount":500`), 2}},
		"CSV": {
			{"Payments\r\n", 0}, {"id,type,time,card\r\n", 0}, {"a,auth,NOW,c\r\n\r\nb,au", 1}, {"th,NOW,\"d\"\r\n", 2},
			{"id,type,time,amount\r\nc,auth,NOW,500\r\n", 2},
		},
		"full batches": {{manyRows(2 * 16384), 2 * 16384}, {"id,type,time,amount\nd,auth,NOW,500\n", 2 * 16384}},
	} {
		p := startPipe(t, Reading{Source: source.Options{Joined: true}})
		p.write(writes...)
		if stored, err := p.end(); !strings.Contains(fmt.Sprint(err), "--scale amount=0") || stored != writes[len(writes)-1].rows {
			t.Errorf("%s: %d rows were stored: %v", name, stored, err)
		}
	}
}

func TestAmountsFromAPipeLoadAtOnceIfTheirUnitIsGiven(t *testing.T) {
	t.Parallel()
	p := startPipe(t, Reading{Scale: map[string]int{"amount": 0}})
	p.write(write{"id,type,time,amount\na,auth,NOW,500\n", 1}, write{"b,auth,NOW,7\n", 2})
	if stored, err := p.end(); err != nil || stored != 2 {
		t.Errorf("%d rows were stored: %v", stored, err)
	}
}

func TestARevisionsNumberNeedsNoUnit(t *testing.T) {
	t.Parallel()
	defs := must.Get(featurefile.Parse("", []byte(`{fields: {card: key, amount: integer, revision: revision},
features: [{name: spend, events: auth, by: card, window: 1h, sum: amount, revisions: latest}]}`)))
	for _, writes := range [][]write{
		{{line("a", `"card":"c","amount":5`), 1}, {line("a", `"card":"c","amount":6,"revision":1`), 2}},
		{{"id,type,time,card,amount,revision\na,auth,NOW,c,6,1\n", 1}},
	} {
		c := historytest.Start(t, "secret")
		c.EditMap(func(m *cluster.Map) { m.Features = defs })
		p := startPipeTo(t, c, Reading{Scale: map[string]int{"amount": 0}})
		p.write(writes...)
		if _, err := p.end(); err != nil {
			t.Error(err)
		}
	}
	if err := (&Reading{Scale: map[string]int{"revision": 2}}).resolve(defs); err == nil {
		t.Error("the revisions' numbers can be multiplied")
	}
}

func TestAmountsOfUnknownUnitWaitForTheEndOfTheirPipe(t *testing.T) {
	t.Parallel()
	for first, later := range map[string]string{
		"id,type,time,amount\na,auth,NOW,500\n": "b,auth,NOW,%s\n", "id,type,time,amount\na,auth,NOW,\n": "b,auth,NOW,%s\n",
		line("a", `"amount":500`): line("b", `"amount":%s`),
	} {
		for amount, want := range map[string]int{"19.99": 0, "19": 2} {
			p := startPipe(t, Reading{})
			p.write(write{first, 0})
			p.await(func() bool { return p.waits.Load() || len(p.cluster.Log()) > 0 })
			p.write(write{fmt.Sprintf(later, amount), 0})
			if stored, err := p.end(); stored != want || strings.Contains(fmt.Sprint(err), "--scale") != (want == 0) {
				t.Errorf("of %q and then %s, %d rows were stored: %v", first, amount, stored, err)
			}
		}
	}
}

// A write to a pipe is followed by a wait until so many rows are stored.
type write struct {
	text string
	rows int
}

// A pipedImport reads a pipe that stays open.
type pipedImport struct {
	t       *testing.T
	cluster *historytest.Cluster
	writer  *os.File
	waits   atomic.Bool // it has said that it waits for the end
	ended   chan error
}

func startPipe(t *testing.T, reading Reading, edits ...func(*Options)) *pipedImport {
	t.Helper()
	return startPipeTo(t, historytest.Start(t, "secret"), reading, edits...)
}

func startPipeTo(t *testing.T, c *historytest.Cluster, reading Reading, edits ...func(*Options)) *pipedImport {
	t.Helper()
	pipe, writer, err := os.Pipe()
	must.Succeed(t, err)
	t.Cleanup(func() { _ = pipe.Close() })
	p := &pipedImport{t: t, cluster: c, writer: writer, ended: make(chan error, 1)}
	o := optionsFor(t, p.cluster)
	o.Files, o.Reading, o.AwaitsEnd = []string{fmt.Sprint("/dev/fd/", pipe.Fd())}, reading, func(string) { p.waits.Store(true) }
	for _, edit := range edits {
		edit(&o)
	}
	go func() {
		_, err := Run(t.Context(), o)
		p.ended <- err
	}()
	return p
}

func (p *pipedImport) write(writes ...write) {
	p.t.Helper()
	for _, w := range writes {
		must.Get(p.writer.WriteString(withTimes(w.text)))
		p.await(func() bool { return len(p.cluster.Log()) >= w.rows })
	}
}

func (p *pipedImport) await(done func() bool) {
	p.t.Helper()
	for began := time.Now(); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			p.t.Fatalf("the import is stuck, with %d rows stored", len(p.cluster.Log()))
		}
	}
}

func (p *pipedImport) end() (stored int, _ error) {
	must.Succeed(p.t, p.writer.Close())
	err := <-p.ended
	return len(p.cluster.Log()), err
}
