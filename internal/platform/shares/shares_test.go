package shares

import (
	"testing"
	"time"
)

func TestCallersWithAboutEqualSharesAreNotLight(t *testing.T) {
	var s Shares
	for caller := range uint64(10) {
		s.Note(caller, 10_000+1000*int(caller), false)
	}
	for caller := range uint64(10) {
		if s.Light(caller, 100, 1<<20) {
			t.Errorf("caller %d is light", caller)
		}
	}
}

func TestLightCallersTogetherKeepWithinTheReserve(t *testing.T) {
	const reserve, size = 100_000, 100
	var s Shares
	s.Note(0, 1<<30, false)
	held := 0
	for caller := uint64(1); caller < 10_000; caller++ {
		if s.Light(caller, size, reserve) {
			s.Note(caller, size, true)
			held += size
		}
	}
	if held != reserve {
		t.Errorf("%d bytes were held past the bounds, want %d", held, reserve)
	}
}

func TestSharesForgetOldCallersAndKeepAFloodAmongMany(t *testing.T) {
	var s Shares
	s.Note(0, 1<<30, false)
	for caller := range uint64(10 * mostCallers) {
		s.Note(1+caller, 100, false)
	}
	if len(s.bytes) > mostCallers || s.Light(0, 100, 1<<20) || !s.Light(1, 100, 1<<20) {
		t.Errorf("%d callers are known, and the flood has %v bytes", len(s.bytes), s.bytes[0])
	}
	for second := range 40 {
		s.Fade(time.Duration(second) * time.Second)
	}
	if len(s.bytes) != 0 {
		t.Errorf("%d callers are still known", len(s.bytes))
	}
}
