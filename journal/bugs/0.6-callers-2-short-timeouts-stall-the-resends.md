# A backlog of events with a 4 ms timeout expired on an idle cluster

**Found by** a test of the changes to resends, on real processes. Release 0.6 didn't have it.

**How it showed.** After an outage of 10 s, 3,000 kept events drained at six a second, and 2,657 expired.

**Cause.** A resend counted as late once it took half its timeout, and twice the quickest resend ever. Ordinary jitter passes both. At four a second a period has one resend, so each late one halved the rate.

**Fix.** A resend is slow only beyond four times the usual mean, and the rate has a floor that follows from the backlog. See [the pace of resends](../pacing-resends.md#giving-way-only-where-that-helps).

**Cost.** With a tight timeout, delay warns of a queue later than it did.

**Test.** `client.ABacklogDrainsWhateverElseIsWrong`.
