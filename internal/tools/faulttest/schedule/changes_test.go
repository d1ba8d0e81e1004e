package schedule

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"example.com/velocity/internal/tools/faulttest/record"
	"example.com/velocity/internal/tools/faulttest/rules"
)

// Each of these is an operator's change, with faults while it goes on.
func init() {
	kinds = append(kinds,
		kind{"features", (*Schedule).changeFeatures},
		kind{"shards", (*Schedule).changeShards},
		kind{"erase", (*Schedule).erase},
		kind{"import", (*Schedule).importNew},
		kind{"replace", (*Schedule).replace},
		kind{"retire-first", (*Schedule).retireFirst},
		kind{"accept-risk", (*Schedule).acceptRisk},
	)
}

// harm is a fault of a minority that can be a part of another.
func (s *Schedule) harm(kind string, victims, absent []string, begin, end step) step {
	return s.period(record.Fault{Kind: kind, Nodes: victims},
		begin, s.endure(slices.Concat(victims, absent)), end, s.serving(victims), s.ready(victims))
}

// anyFault leaves the absent nodes alone.
func (s *Schedule) anyFault(absent []string) step {
	nodes := s.others(absent)
	victim := shuffled(s.random, nodes)[:1]
	switch s.random.IntN(8) {
	case 0:
		return s.harm("kill", victim, absent, s.crash(victim), s.start(victim))
	case 1:
		return s.harm("wipe", victim, absent, inOrder(s.crash(victim), each(victim, s.emptyFolder)), s.start(victim))
	case 2:
		return s.harm("pause", victim, absent, each(victim, s.Cluster.Pause), each(victim, s.Cluster.Resume))
	case 3:
		return s.harm("isolate", victim, absent, s.cutBothWays(victim, s.outside(victim)), s.heal)
	case 4, 5:
		return s.powerOne(victim, absent)
	}
	return s.powerAll(nodes)
}

// underFaults makes a change, with a fault soon after its start, and another if it is still going on after that one.
// The change runs beside the faults, so it must draw no random numbers.
func (s *Schedule) underFaults(change step, absent ...string) step {
	return func(ctx context.Context) (err error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		ended := make(chan error, 1)
		go func() { ended <- change(ctx) }()
		for faults := 0; err == nil && faults < 2 && len(ended) == 0; faults++ {
			err = inOrder(wait(s.anyTime(s.Hold)>>s.random.IntN(3)), s.anyFault(absent))(ctx)
		}
		if err != nil {
			cancel()
		}
		return errors.Join(err, <-ended)
	}
}

// file returns a path beside the nodes' folders.
func (s *Schedule) file(name string) string {
	return filepath.Join(filepath.Dir(s.Cluster.DataDir(s.Cluster.Nodes()[0])), name)
}

// changeFeatures drops some features, and adds them again. Their backfill must bring back every event.
func (s *Schedule) changeFeatures(ctx context.Context) error {
	dropped := shuffled(s.random, [][]string{
		{"ip_events_1m", "ip_logins_24h"}, // all of one key's
		{"device_cards_1h", "card_declines_1h", "card_device_of_last_5"},
		{"card_spend_15m", "device_merchant_spend_7d", "card_largest_ever"},
	})[0]
	lines := slices.DeleteFunc(strings.Split(string(rules.Default), "\n"), func(line string) bool {
		return slices.ContainsFunc(dropped, func(name string) bool { return strings.Contains(line, name) })
	})
	fewer, all := s.file("fewer.yaml"), s.file("all.yaml")
	if err := errors.Join(os.WriteFile(fewer, []byte(strings.Join(lines, "\n")), 0o600), os.WriteFile(all, rules.Default, 0o600)); err != nil {
		return err
	}
	return s.period(record.Fault{Kind: s.kind, Dropped: dropped},
		s.underFaults(s.operate("features", "apply", fewer, "--yes")),
		s.underFaults(s.period(record.Fault{Kind: "backfill", Added: dropped}, s.operate("features", "apply", all))))(ctx)
}

// changeShards adds a shard, and retires one.
func (s *Schedule) changeShards(ctx context.Context) error {
	count := len(s.shards) - 1
	return s.period(record.Fault{Kind: s.kind},
		s.underFaults(s.operate("shards", strconv.Itoa(count+1))), s.underFaults(s.operate("shards", strconv.Itoa(count))), s.placed)(ctx)
}

// erase takes the card and the device of a recent event, which callers go on using and replaying.
func (s *Schedule) erase(ctx context.Context) error {
	rec := s.Recorder.Record()
	usable := func(op *record.Op) bool {
		return op.Outcome == record.Stored && op.Burst == 0 && op.Fields["card"] != "" && op.Fields["device"] != "" &&
			!slices.ContainsFunc(rec.Faults, func(f *record.Fault) bool {
				return f.Erased["card"] == op.Fields["card"] || f.Erased["device"] == op.Fields["device"]
			})
	}
	for _, op := range slices.Backward(rec.Ops) {
		if usable(op) {
			erased := map[string]string{"card": op.Fields["card"], "device": op.Fields["device"]}
			erase := s.operate("erase", "card="+erased["card"], "device="+erased["device"], "--yes")
			sweep := s.operate("erase", "card=unused", "--yes", "--wait") // which waits for earlier erasures too
			return s.period(record.Fault{Kind: "correct", Correcting: true},
				s.underFaults(s.period(record.Fault{Kind: s.kind, Erased: erased}, erase)), s.underFaults(sweep))(ctx)
		}
	}
	return inOrder(s.serving(s.callersExcept(nil)), s.erase)(ctx)
}

// load imports events, and repeats the command until it has loaded all.
func (s *Schedule) load(ctx context.Context, events []record.Event) error {
	var rows bytes.Buffer
	for _, e := range events {
		_ = json.NewEncoder(&rows).Encode(e) // strings and numbers always encode
	}
	file := s.file("events.jsonl")
	if err := os.WriteFile(file, rows.Bytes(), 0o600); err != nil {
		return err
	}
	s.say("importing %d events", len(events))
	return s.Recorder.Await(ctx, "an import", func(ctx context.Context) error {
		_, err := s.Target.Command(ctx, s.Cluster.Nodes()[0], "import", file, "--rejects", s.file("rejected.csv"))
		if err != nil && strings.Contains(err.Error(), fmt.Sprintf("Loaded %d of %[1]d rows", len(events))) {
			return nil // it also exits 1 to tell of a copy that another outranks
		}
		return err
	})
}

// acknowledged returns the events that have been stored so far, each with its time.
func (s *Schedule) acknowledged() (events []record.Event) {
	for _, op := range s.Recorder.Record().Ops {
		if e := op.Event; op.Outcome == record.Stored {
			e.Time = op.Stamp
			events = append(events, e)
		}
	}
	return events
}

// importNew imports events like the latest, under new ids.
func (s *Schedule) importNew(ctx context.Context) error {
	if err := s.serving(s.callersExcept(nil))(ctx); err != nil { // so that there are some
		return err
	}
	events, start := s.acknowledged(), s.Recorder.Now()
	events = events[max(0, len(events)-500):]
	for i := range events {
		events[i].ID = fmt.Sprintf("imported-%d-%d", start, i)
	}
	return s.period(record.Fault{Kind: s.kind}, s.underFaults(func(ctx context.Context) error {
		if err := s.load(ctx, events); err != nil {
			return err
		}
		for _, e := range events {
			reply := record.Reply{Outcome: record.Stored, Stamp: e.Time}
			s.Recorder.AddOp(&record.Op{Event: e, Way: record.Import, Start: start, End: s.Recorder.Now(), Reply: reply})
		}
		return nil
	}))(ctx)
}

// replace gives a node's seats to the one that has the fewest.
func (s *Schedule) replace(ctx context.Context) error {
	nodes, seats := s.Cluster.Nodes(), slices.Concat(s.shards...)
	heir := slices.MaxFunc(nodes, func(a, b string) int { return len(without(seats, []string{a})) - len(without(seats, []string{b})) })
	old := shuffled(s.random, without(nodes[1:], []string{heir}))[:1] // commands go to the first
	return s.takeOut(ctx, old, inOrder(), "replace", old[0], heir)
}

// retireFirst removes a node of shard 0 from a cluster whose shards follow its nodes. Nodes must then join and restart without that shard.
func (s *Schedule) retireFirst(ctx context.Context) error { return s.retireFirstWithin(ctx, 3) }

// retireFirstWithin tries again if the other shard retires. That is so if the node seems to be down, since its seat then moves at once.
func (s *Schedule) retireFirstWithin(ctx context.Context, tries int) error {
	nodes := s.Cluster.Nodes()
	old, retired := without(s.shards[0], nodes[:1])[:1], false
	fixCount := func(ctx context.Context) error {
		status, err := s.Target.Status(ctx, nodes[0])
		if retired = err == nil && status.Shards[0].ID != 0; !retired {
			return err
		}
		return s.operate("shards", strconv.Itoa(len(status.Shards)-1))(ctx)
	}
	switch err := s.takeOut(ctx, old, fixCount, "remove", old[0]); {
	case err != nil:
		return err
	case retired:
		return s.powerAll(nodes)(ctx)
	case tries == 1:
		return errors.New("shard 0 hasn't retired")
	}
	return inOrder(s.regrown, s.placed, func(ctx context.Context) error {
		return s.inject(ctx, kind{s.kind, func(s *Schedule, ctx context.Context) error { return s.retireFirstWithin(ctx, tries-1) }})
	})(ctx)
}

// regrown waits until the cluster has as many shards as before the fault.
func (s *Schedule) regrown(ctx context.Context) error {
	return s.Recorder.Await(ctx, "a shard to be added", func(ctx context.Context) error {
		status, err := s.Target.Status(ctx, s.Cluster.Nodes()[0])
		if err == nil && (len(status.Shards) < len(s.shards) || status.Resharding != nil) {
			err = errors.New("the keys have yet to move")
		}
		return err
	})
}

// takeOut runs `velocity node` under faults until a node is gone, and then has it join as a new one.
func (s *Schedule) takeOut(ctx context.Context, old []string, whileOut step, args ...string) error {
	nodes := s.Cluster.Nodes()
	change := func(ctx context.Context) error {
		return s.Recorder.Await(ctx, old[0]+" to leave", func(ctx context.Context) error {
			_, err := s.Target.Command(ctx, nodes[0], append([]string{"node"}, args...)...)
			if err != nil && strings.Contains(err.Error(), "has no node") {
				return nil // an earlier try was only cut short
			}
			return err
		})
	}
	return s.fault(ctx, old, s.underFaults(change, old...), whileOut,
		s.crash(old), each(old, s.emptyFolder), s.endure(old), each(old, s.Cluster.Enroll), s.start(old), s.placed, s.ready(nodes))
}

// acceptRisk loses two of a shard's disks while the third lacks the latest events. No value may hide that, until an import brings them back.
func (s *Schedule) acceptRisk(ctx context.Context) error {
	seats, nodes := shuffled(s.random, s.shards[0]), s.Cluster.Nodes()
	behind, lost := seats[:1], seats[1:]
	accept := func(ctx context.Context) error {
		return s.Recorder.Await(ctx, "the shards to resume", func(ctx context.Context) error {
			_, refusal := s.Target.Command(ctx, behind[0], "accept-risk", "all", "--yes")
			for _, node := range nodes {
				if err := s.Workload.Ready(ctx, node); err != nil {
					return errors.Join(err, refusal)
				}
			}
			return nil
		})
	}
	bringBack := func(ctx context.Context) error { return s.load(ctx, s.acknowledged()) }
	return s.fault(ctx, behind, s.cutPower(behind), s.serving(s.callersExcept(behind)), s.endure(behind), s.outage(
		s.crash(lost), each(lost, s.emptyFolder), each(seats, s.Cluster.Start), accept, s.hold, s.endure(nil),
		bringBack, s.operate("accept-loss", "--yes"), s.serving(s.callersExcept(nil))))
}
