package client

import (
	"time"

	"example.com/velocity/internal/model/version"
)

// sameSetting is how far two readings of one setting of the clock may differ, in milliseconds.
const sameSetting = 5

// A machine that stands still leaves all its earlier stamps looking as wrong as those that it makes before its clock is mended.
// Only a node can tell them apart, by having taken a stamp in between.

// vouchers has, for each setting of the clock, when a node last took a stamp of it. All earlier stamps of that setting were right too.
type vouchers map[int64]time.Time

func (v vouchers) note(setting int64, sent time.Time) {
	if sent.After(v[setting]) {
		v[setting] = sent
	}
}

// hadStampJudged reports that nodes have taken the stamp of a stored event, live or resent.
func (call *Call) hadStampJudged() bool {
	return call.sent.StampClock != 0 && call.sent.Map.Active >= version.Fourth
}

func (v vouchers) cover(setting int64, stamped time.Time) bool {
	for near := setting - sameSetting; near <= setting+sameSetting; near++ {
		if v[near].After(stamped) {
			return true
		}
	}
	return false
}
