package clients

import (
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"testing"

	"example.com/velocity/internal/testing/must"
)

const (
	budget = 4000 // a scorer's, in microseconds
	// The reference features give such a payment twelve values.
	payment = "text.card=%[1]s text.device=d%[1]s text.email=%[1]s@example.com text.ip=192.0.2.7 text.merchant=m int.amount=1299"
	asJSON  = `"card":"%[1]s","device":"d%[1]s","email":"%[1]s@example.com","ip":"192.0.2.7","merchant":"m","amount":1299`
)

// BenchmarkLibraries prints what each library adds to a bare call, and by how much a call outlasts its deadline.
// Run it with -benchtime 1x. All times are in microseconds, as each driver measures them.
func BenchmarkLibraries(b *testing.B) {
	drivers := startDrivers(b)
	s := startStage(b, "")
	proxies := "to=" + s.variables["proxy0"] + "," + s.variables["proxy1"]
	secured := " ca=" + s.variables["ca"] + " token=" + s.variables["token"]
	nodes := "to=" + s.variables["node0"] + "," + s.variables["node1"] + secured
	for _, d := range drivers {
		t := &timer{driver: d}
		t.compareWithBare(s.variables["proxy0"])
		t.through(b, s, "proxy0", "of two proxies", proxies)
		t.through(b, s, "proxy0", "the only proxy", "to="+s.variables["proxy0"])
		t.through(b, s, "node0", "of two nodes", nodes)
		t.through(b, s, "node0", "the only node", "to="+s.variables["node0"]+secured)
	}
}

// A timer makes one driver's calls, one at a time.
type timer struct {
	*driver
	calls int
}

func (t *timer) run(command string) (micros int, result words) {
	result = must.Get(t.obey(command))[0]
	micros, _ = strconv.Atoi(result["micros"])
	return micros, result
}

func (t *timer) nextKey() string {
	t.calls++
	return fmt.Sprint(t.name, t.calls)
}

func (t *timer) record(timeoutMS int) (micros int, ok bool) {
	micros, result := t.run(fmt.Sprintf("record id=%[1]s timeout=%[2]d show=card_auths_1m "+payment, t.nextKey(), timeoutMS))
	return micros, result["card_auths_1m"] == "ok:1"
}

func (t *timer) bare(addr string) (micros int) {
	body := fmt.Sprintf(`{"id":"%[1]s","type":"auth","fields":{`+asJSON+`}}`, t.nextKey())
	request := fmt.Sprintf("POST /v1/events HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n\r\n%s", addr, len(body), body)
	_, port, _ := net.SplitHostPort(addr)
	micros, _ = t.run("bare port=" + port + " request=" + strings.NewReplacer(" ", `\u0020`, "\r", `\u000d`, "\n", `\u000a`).Replace(request))
	return micros
}

// compareWithBare alternates the two, so that both meet the same machine.
func (t *timer) compareWithBare(proxy string) {
	const warmUp, calls = 2000, 2000
	t.run("connect to=" + proxy)
	var library, bare []int
	for range warmUp + calls {
		micros, _ := t.record(1000)
		library = append(library, micros)
		bare = append(bare, t.bare(proxy))
	}
	fmt.Printf("%-8s first call %d; library %s; bare %s\n", t.name, library[0], spread(library[warmUp:]), spread(bare[warmUp:]))
}

// through times calls with a scorer's budget, before and while something is paused.
func (t *timer) through(b *testing.B, s *stage, paused, which, connect string) {
	t.run("connect " + connect)
	for range 300 {
		t.record(1000)
	}
	well := t.withBudget()
	s.fault(b, "pause", paused)
	fmt.Printf("%-8s %s, %s: well %s; paused %s\n", t.name, paused, which, well, t.withBudget())
	s.fault(b, "resume", paused)
}

func (t *timer) withBudget() string {
	const calls, leeway = 300, 2000
	var times []int
	exact, tooLate := 0, 0
	for range calls {
		micros, ok := t.record(budget / 1000)
		times = append(times, micros)
		if ok {
			exact++
		}
		if micros > budget+leeway {
			tooLate++
		}
	}
	return fmt.Sprintf("%s, %d of %d ok, %d over 2 ms late", spread(times), exact, calls, tooLate)
}

func spread(times []int) string {
	slices.Sort(times)
	return fmt.Sprintf("p50 %d p99 %d max %d", times[len(times)/2], times[len(times)*99/100], times[len(times)-1])
}
