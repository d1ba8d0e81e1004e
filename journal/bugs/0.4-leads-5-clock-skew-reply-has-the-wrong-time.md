# leads-5: a `clock_skew` refusal handed out the wrong clock's time

**Found by** a reading of the code, and shown on real processes.

**How it showed.** A node that was ten minutes behind refused an event without a `time`, and gave it one. The retry with that time, which the manual advises, was stored outside its window, and a 1m count read `ok` 0.

**Cause.** The reply always had the stamp, whatever the replicas had said of its clock.

**Fix.** An event that isn't stored because of `clock_skew` gets back only a time that its caller gave. HTTP leaves the member out, gRPC has 0, and Go the zero time, with which the advised retry is stamped anew.
A replica that merely doesn't serve no longer hides another's `clock_skew` by answering last.

| option | why not |
| --- | --- |
| Give the replicas' time instead | A change of the links, and the caller can't tell which side is wrong |
| Give no stamp with any refusal | After a long outage, all retries would count in the minute of their return |

**What stays.** `as_of` is still that clock's, since it says what was asked. A wrong clock that reaches no replica is found wrong by nobody, which [was narrowed later](0.4-promises-2-wrong-clocks-stamp-still-handed-back.md).

**Cost.** `time` is no longer required in the reply. A stored event's path has two more tests of a flag.

**Test.** `client.ARefusalHandsOutNoStampOfAWrongClock` failed before.
