package serve

import (
	"testing"
	"time"
)

func TestCallersWithAboutEqualSharesAreNotLight(t *testing.T) {
	var s shares
	for caller := range uint64(10) {
		s.note(caller, 10_000+1000*int(caller), false)
	}
	for caller := range uint64(10) {
		if s.light(caller, 100, 1<<20) {
			t.Errorf("caller %d is light", caller)
		}
	}
}

func TestLightCallersTogetherKeepWithinTheReserve(t *testing.T) {
	const reserve, size = 100_000, 100
	var s shares
	s.note(0, 1<<30, false)
	held := 0
	for caller := uint64(1); caller < 10_000; caller++ {
		if s.light(caller, size, reserve) {
			s.note(caller, size, true)
			held += size
		}
	}
	if held != reserve {
		t.Errorf("%d bytes were held past the bounds, want %d", held, reserve)
	}
}

func TestSharesForgetOldCallersAndKeepAFloodAmongMany(t *testing.T) {
	var s shares
	s.note(0, 1<<30, false)
	for caller := range uint64(10 * mostCallers) {
		s.note(1+caller, 100, false)
	}
	if len(s.bytes) > mostCallers || s.light(0, 100, 1<<20) || !s.light(1, 100, 1<<20) {
		t.Errorf("%d callers are known, and the flood has %v bytes", len(s.bytes), s.bytes[0])
	}
	for second := range 40 {
		s.fade(time.Duration(second) * time.Second)
	}
	if len(s.bytes) != 0 {
		t.Errorf("%d callers are still known", len(s.bytes))
	}
}
