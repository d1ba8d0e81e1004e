package backup

import "testing"

func TestARollbackIsNotHiddenByTheExpiryOfTheEntryThatWouldShowIt(t *testing.T) {
	t.Parallel()
	r, source, standby := twoRegions(t, definitionsOf("", "{name: recent, events: auth, by: card, window: 3d}"))
	goBack := source.Snapshot()
	r.send("auth", 0)
	r.follow()
	goBack()
	missed := r.send("auth", 0)
	r.wait(10 * day)
	source.Expire()
	r.expectAfterSwitch(standby, "recent", 1)
	if r.apply(standby, definitionsOf("", authsOfAMonth)); r.isOK(standby, "auths") && !idsOf(standby)[missed] {
		r.fail("the longer feature is ok without the event that followed the rollback")
	}
}
