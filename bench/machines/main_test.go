package main

import (
	"testing"
	"time"
)

func TestOnlySecondsInWhichAllGeneratorsSentAreJudged(t *testing.T) {
	began := time.Now()
	loaded, alone := second{Requests: 10, OK: 6, NotSent: 1, P99: 50}, second{Requests: 10, OK: 10, P99: 1}
	reports := []report{
		{Started: began, Series: []second{alone, alone, loaded, loaded}},
		{Started: began.Add(1900 * time.Millisecond), Series: []second{loaded, loaded, alone, alone}},
	}
	const want = "2 s: 12 ok a second; 16 not ok, and 4 not sent; a second's p99 was 50.0 ms in the median, and 50.0 at worst"
	if last, err := lastOf(reports, 2); err != nil || last.String() != want {
		t.Errorf("got %v, %v", &last, err)
	}
	if _, err := lastOf(reports, 3); err == nil {
		t.Error("three seconds were judged, though the generators shared two")
	}
}
