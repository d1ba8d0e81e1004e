package main

import (
	"path/filepath"
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/load/check"
	"example.com/velocity/internal/tools/load/traffic"
)

// cardHistory records one auth on a tracked card at each age, and reads the record back.
func cardHistory(t *testing.T, ages ...time.Duration) []traffic.Request {
	path := filepath.Join(t.TempDir(), "record")
	for i, age := range ages {
		auth := traffic.Request{
			Namespace: 1, ID: uint64(i), Time: time.Now().Add(-age).UnixMilli(), Type: traffic.Auth,
			Present: 1 << traffic.Card, Tracked: 1 << traffic.Card,
		}
		must.Succeed(t, appendToRecord(path, []traffic.Request{auth}))
	}
	return must.Get(readRecord(path))
}

func TestOnlyTheExactCountOfAnOldKeyPasses(t *testing.T) {
	schema, history := must.Get(traffic.NewSchema(featurefile.Reference())), cardHistory(t, 50*day, 20*day, 3*day)
	passes := func(turn int, monthly int64, duplicate bool) bool {
		e, now := newExaminer(schema, history), time.Now().UnixMilli()
		var request traffic.Request
		var attempt check.Attempt
		e.checker.Begin(&attempt, &request, e.next(&request, turn), now)
		reply := traffic.Reply{Outcome: answer.Stored, Duplicate: duplicate, AsOf: now}
		for _, f := range schema.Definitions.Features {
			value := answer.Value{Status: answer.Unavailable}
			if f.Name == "card_auths_30d" {
				value = answer.Value{Status: answer.OK, Value: monthly}
			}
			reply.Values = append(reply.Values, value)
		}
		return e.checker.End(&attempt, &reply, now).Wrong == nil
	}
	for turn, right := range map[int]int64{readTurn: 2, newEventTurn: 3, oldIDTurn: 2} {
		for monthly := range int64(5) {
			if got := passes(turn, monthly, turn == oldIDTurn); got != (monthly == right) {
				t.Errorf("in turn %d, a count of %d passes: %t", turn, monthly, got)
			}
		}
	}
	if passes(oldIDTurn, 2, false) {
		t.Error("a forgotten id passed")
	}
}
