# The property test failed on replies to expired events

**Found by** running the counters' property test on 6,000 fresh seeds. Ten failed on unchanged code, among them 700176, 701180, 702316 and 705263.
Each scored an event over 40 days old, some of whose copies had left the log.

**Cause.** The oracle was wrong, in two ways. We printed each copy of the scored id beside whether it had expired.

| seeds | what had expired | the counters | the oracle |
| --- | --- | --- | --- |
| 700176, 701180, 702316 | the copy that was also a reset | counted the event, which nothing cleared any more | let them forget a counted copy, but never a reset |
| 705263 | the copies that linked a long event to its earliest | took the earliest that the id file lists | wanted the very next copy after an expired one, which the file doesn't list |

**Why no count is wrong.** Only the scored event's own share of its own reply differs. A copy expires once it is older than the window and the id memory together.
Any copy within an id memory of it is therefore before the window too, so the event counts in no read, whichever copy stands for it. A reset from before the window clears no other event.

**A wrong guess.** We first took all four for one cause. In 705263 the earliest copy was still in the log, and so was a better stand-in than the one that the reply took.
Listing every copy would mend that, and [was rejected](0.4-B38-recall-after-the-first-copies-expired.md) since a list then grows without bound.

**Fix.** The oracle lets a reset be forgotten as it does a counted copy. It takes any later copy as the stand-in only if an earlier one has expired and the id has more than four copies.
Everywhere else it is as exact as before.

**What this means for older live events.** A shard prunes a guest once its own features no longer need it, which for a short window is after about a day.
The reply to a copy that is weeks old may then take that copy's own amount in such a feature, and not the first copy's.

**Test.** `counters.AReplyToAnExpiredEventTakesTheCopiesThatAreRemembered` runs the four seeds.
