package counters_test

import (
	"fmt"
	"testing"

	"example.com/velocity/internal/testing/knownbug"
)

// differs returns an error if a feature of a reply's first row has a value, and not the given one.
func differs(x *reply, slot uint8, bit int, number int64) error {
	if v := x.got[place{0, slot}]; v.numbers[bit] != number && v.Erasing>>bit&1 == 0 {
		return fmt.Errorf("it reads %d, not %d", v.numbers[bit], number)
	}
	return nil
}

// The counters are given another amount than the log has, as a fault in RAM or in them might.
func TestLimitAWrongFigureIsServedUntilItIsCompared(t *testing.T) {
	s := newStory(t, withoutOracle)
	s.record(auth{id: 1, device: 1, time: start, amount: 6})
	s.recompute()
	s.log.entries[0].pieces[0] = s.frameOf([]auth{{id: 1, device: 1, time: start, amount: 7}}).Rows
	knownbug.Limit(t, "a wrong resident record", differs(s.readDevice(1), longSlot, sumBit, 7), "reads 6, not 7")
	s.restart()
	knownbug.Limit(t, "a wrong run", differs(s.readDevice(1), longSlot, sumBit, 7), "reads 6, not 7")
}
