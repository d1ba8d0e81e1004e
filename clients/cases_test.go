package clients

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
	"example.com/velocity/internal/tools/devcluster"
)

func TestMain(m *testing.M) { devtest.Main(m) }

const (
	featureFile  = "testdata/features.yaml"
	featureNames = "auths,spend,online_auths,device_auths,value"
)

// TestEveryLibraryPassesTheSharedCases has all drivers take each step together, so that they share its faults.
//
// A case starts with "== TITLE", and has a step on each line:
//
//	pause|resume|kill|restart NAME   strikes a node or a proxy
//	COMMAND -> RESULT                goes to each driver. The result's values are patterns, or ranges such as 2..4
//	repeat N COMMAND -> RESULT       runs it N times in turn, with $i from 1. With "! pause NAME" or "! kill NAME" after it,
//	                                 the first driver to get halfway strikes, while the others have calls in flight
//	score N COMMAND -> RESULT        is repeat for events of one card that may fail. Any ok count of them must still be right
//	crowd N COMMAND -> RESULT        runs it N times at once
//	eventually COMMAND -> RESULT     runs it until it gives that
//	quiet SECONDS                    makes no call for that long
//	in LIBRARY STEP                  is a step for one library's forms alone
//
// Besides a driver's commands there are "front0 mode=MODE", "close idle" for idle connections, "fronts" for their
// report, "deafen" to have 127.0.0.3 ignore dials to $port0, and "cluster card=CARD" for the Go client's view. $me differs
// for each case and driver, and $time is that of the last event.
func TestEveryLibraryPassesTheSharedCases(t *testing.T) {
	drivers := startDrivers(t)
	s := startStage(t, featureFile)
	s.addImpostor(t)
	s.variables["standby"] = devtest.Start(t, devcluster.Options{Nodes: 1, Seats: 1, Standby: true, Features: featureFile}).Nodes[0].Addr
	s.variables["huge"] = strings.Repeat("x", 70_000)
	s.variables["emoji"] = spoiledFields(strings.Repeat(`\ud83d\ude00`, 1000))
	s.variables["controls"] = spoiledFields(strings.Repeat(`\u0001`, 1000))

	for number, text := range strings.Split(string(must.Get(os.ReadFile("testdata/cases.txt"))), "\n== ")[1:] {
		title, steps, _ := strings.Cut(text, "\n")
		t.Run(title, func(t *testing.T) {
			var actors []*actor
			for _, d := range drivers {
				actors = append(actors, newActor(t, s, d, number))
			}
			for step := range strings.SplitSeq(steps, "\n") {
				if verb, name, _ := strings.Cut(step, " "); verb != "" && verb != "#" && !s.fault(t, verb, name) {
					performTogether(t, s, actors, step)
				}
			}
		})
	}
}

// All the libraries read a mistake alike, so this takes the one that needs no build.
func TestKnownBugABalancersSecondTryRaisesAMistakeForAStoredEvent(t *testing.T) {
	needs.Program(t, "python3")
	s := startStage(t, featureFile)
	python := form{"python", "python", []string{"env", "PYTHONPATH=.", "python3", "-B", "driver/driver.py", "blocking"}}
	a := newActor(t, s, startDriver(t, python, "python"), 0)
	must.Succeed(t, a.perform("connect to=$front0 -> connected=true", nil))
	must.Succeed(t, a.perform("front0 mode=balanced_mistake", nil))
	raised := a.perform("record id=$me text.card=$me -> outcome=stored|unknown", nil)
	must.Succeed(t, a.perform("eventually cluster card=$me -> auths=1", nil))
	knownbug.Shows(t, "a mistake for a stored event", raised, "mistake:invalid_window")
}

// spoiledFields gives one value to each of the fields that no feature needs.
func spoiledFields(value string) (fields string) {
	for name := 'a'; name <= 'l'; name++ {
		fields += fmt.Sprintf(" text.%c=%s", name, value)
	}
	return fields
}

func performTogether(t *testing.T, s *stage, actors []*actor, step string) {
	step, fault, _ := strings.Cut(step, " ! ")
	verb, name, _ := strings.Cut(fault, " ")
	halfway := sync.OnceFunc(func() { s.fault(t, verb, name) })
	var all sync.WaitGroup
	for _, a := range actors {
		all.Go(func() {
			if err := a.perform(step, halfway); err != nil {
				t.Errorf("%s: %s\n%v", a.driver.name, step, err)
			}
		})
	}
	all.Wait()
}

// An actor takes one driver through one case.
type actor struct {
	t         *testing.T
	stage     *stage
	driver    *driver
	fronts    *fronts
	variables words
	tally     map[string]int // of outcomes, during a score
}

func newActor(t *testing.T, s *stage, d *driver, number int) *actor {
	a := &actor{t: t, stage: s, driver: d, fronts: startFronts(t, s.variables["proxy0"]), variables: maps.Clone(s.variables)}
	a.variables["me"] = fmt.Sprint(d.name, number)
	a.variables["now"] = strconv.FormatInt(time.Now().UnixMilli(), 10)
	for name, server := range a.fronts.servers {
		a.variables[name] = server.Listener.Addr().String()
	}
	_, a.variables["port0"], _ = strings.Cut(a.variables["front0"], ":")
	return a
}

func (a *actor) perform(step string, halfway func()) error {
	step = strings.TrimPrefix(step, "in "+a.driver.library+" ")
	step, want, _ := strings.Cut(step, " -> ")
	verb, rest, _ := strings.Cut(step, " ")
	count, command, _ := strings.Cut(rest, " ")
	times, _ := strconv.Atoi(count)
	switch verb {
	case "in":
		return nil
	case "quiet":
		time.Sleep(time.Duration(times) * time.Second)
		return nil
	case "eventually":
		want, command := a.expand(want, 0), a.expand(rest, 0)
		return retry(devtest.Context(a.t), func() error { return a.check(want, command) })
	case "crowd":
		var commands []string
		for i := 1; i <= times; i++ {
			commands = append(commands, a.expand(command, i))
		}
		return a.check(a.expand(want, 0), commands...)
	case "repeat", "score":
		if verb == "score" {
			a.tally = map[string]int{}
			defer func() { a.tally = nil }()
		}
		for i := 1; i <= times; i++ {
			if i == times/2 {
				halfway()
			}
			if err := a.check(a.expand(want, i), a.expand(command, i)); err != nil {
				return err
			}
		}
		return nil
	}
	return a.check(a.expand(want, 0), a.expand(step, 0))
}

func (a *actor) expand(text string, i int) string {
	a.variables["i"] = strconv.Itoa(i)
	return os.Expand(text, func(name string) string { return a.variables[name] })
}

func (a *actor) check(want string, commands ...string) error {
	results, err := a.run(commands)
	for _, got := range results {
		if stamp := got["time"]; stamp != "" && stamp != "none" {
			a.variables["time"] = stamp
		}
		if err := a.score(got); err != nil {
			return err
		}
		for key, pattern := range parseWords(want) {
			if value, found := got[key]; !found || !matches(pattern, value) {
				return fmt.Errorf("%s is wrong in %v", key, got)
			}
		}
	}
	return err
}

func (a *actor) run(commands []string) ([]words, error) {
	switch verb, rest, _ := strings.Cut(commands[0], " "); verb {
	case "fronts":
		return []words{a.fronts.report()}, nil
	case "front0", "front1":
		a.fronts.setMode(verb, parseWords(rest)["mode"])
		return nil, nil
	case "close":
		devtest.Eventually(a.t, a.fronts.closeIdle)
		return nil, nil
	case "deafen":
		return nil, deafen(a.t, "127.0.0.3:"+a.variables["port0"])
	case "cluster":
		values, err := a.stage.read(a.t, unescape(parseWords(rest)["card"]))
		return []words{values}, err
	}
	for i := range commands {
		commands[i] += " show=" + featureNames
	}
	return a.driver.obey(commands...)
}

func matches(pattern, value string) bool {
	least, most, isRange := strings.Cut(pattern, "..")
	if !isRange {
		return regexp.MustCompile("^(?:" + pattern + ")$").MatchString(value)
	}
	number, err := strconv.Atoi(value)
	return err == nil && number >= must.Get(strconv.Atoi(least)) && number <= must.Get(strconv.Atoi(cmp.Or(most, strconv.Itoa(math.MaxInt))))
}

var escapes = regexp.MustCompile(`(\\u\w{4})+`)

func unescape(text string) string {
	return escapes.ReplaceAllStringFunc(text, func(escaped string) (plain string) {
		_ = json.Unmarshal([]byte(`"`+escaped+`"`), &plain)
		return plain
	})
}

// score requires that an ok count has every stored event and the scored one, and none that was refused.
func (a *actor) score(got words) error {
	if a.tally == nil {
		return nil
	}
	a.tally[got["outcome"]]++
	allowed := fmt.Sprintf("%d..%d", max(a.tally["stored"], 1), a.tally["stored"]+a.tally["unknown"])
	if count, isOK := strings.CutPrefix(got["auths"], "ok:"); isOK && !matches(allowed, count) {
		return fmt.Errorf("after the outcomes %v, auths is wrong in %v", a.tally, got)
	}
	return nil
}

// retry is devtest.Eventually for a goroutine other than the test's.
func retry(ctx context.Context, check func() error) error {
	for {
		if err := check(); err == nil || errors.Is(err, errDriverGone) || ctx.Err() != nil {
			return err
		}
		time.Sleep(20 * time.Millisecond)
	}
}
