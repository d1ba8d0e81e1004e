package region

import "testing"

func TestALookHoldsUntilTheClusterHasBeenDown(t *testing.T) {
	const second, start = 1000, 1_000_000
	table := Table{Own: Own{Followed: []Follower{{Follows: "backup", AsOf: start - second}}}}
	var u Uptime
	expect := func(why string, now, want int64) {
		t.Helper()
		if u.Join(Uptime{From: now, Until: now}, now); u.ActiveUntil(&table, now) != want {
			t.Errorf("%s, it was active until %d: %+v", why, u.ActiveUntil(&table, now), u)
		}
	}
	expect("after a restart", start, start-second)
	u.NoteLook("backup", start)
	expect("after a look", start+9*second, Whole)
	if got := u.ActiveUntil(&table, start+20*second); got != start+9*second {
		t.Errorf("as it wakes from a pause, it was active until %d", got)
	}
	late := u
	expect("after an outage", start+20*second, start-second)
	u.Join(late, start+20*second)
	expect("after a message from before the outage", start+21*second, start-second)

	expect("with a clock that is ahead", 2*start, start-second)
	ahead := u
	expect("once the clock is right", start+30*second, start-second)
	u.NoteLook(AnyBackup, start+30*second)
	u.Join(ahead, start+30*second)
	expect("at an operator's word", start+31*second, Whole)
}
