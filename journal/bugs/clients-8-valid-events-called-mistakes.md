# Valid events were called mistakes (clients-8, members-6, clients-10)

**Found by** earlier testers. A node that was emptied, or paused during `features apply`, answered a new field with 400 `unknown_field`. A Go client whose clock was two minutes slow gave `invalid_time`. Callers drop such events.

**Cause.** A coordinator judged names by whatever map it had, and times by its own clock. Replicas check both, but a mistake never reached them.

**Fix.** Such a request first reads a made-up key. Replicas cover that read only under definitions that aren't fenced off and with a time near their own, and they send a newer map first.
The request is then judged again, by that map and that time, and either goes on or is a mistake. If the read isn't answered, the request is refused for the read's reason. `unknown_feature` goes the same way.

**Not taken.** Trusting a recent reply for a while would have kept `StartRecord`'s immediate error. But it rests on how long `features apply` sleeps, and an idle node would refuse the first typo instead of naming it.

**Cost.** These mistakes take a round trip, and during an outage they are refusals. `StartRecord` and `StartCounts` hand them to `Done`, as `Reply.Mistake`.

**Tests.** `velocity.ACallerWithAnOldMapCallsNoNewNameAMistake` and `velocity.NoNameOrTimeIsAMistakeWithoutAMajoritysWord`. Both failed before. Only the tester's script has a real wrong clock.
