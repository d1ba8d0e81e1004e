# Judging stamps

**The problem.** A stamp is the time that a Go client, a proxy or a library gives to an event without one. Each of them kept readings of the nodes' clocks, and judged its own stamps by those. Five bugs of 0.6 came from that.
A late reading made right stamps look wrong. So did a step of all clocks. A machine that had stood still carried its readings on by a monotonic clock that had stopped too, and so found wrong stamps right.

**The rule.** Every send carries the stamp plus its age by the sender's monotonic clock. The receiver compares that sum with its own clock: it may be 1 s ahead, or 1.25 s behind. That is `wire.StampInTime`.
A server applies it to a library's stamp, a gateway to a relayed call, and a replica or a door to a busy client's frame. A step after the stamp doesn't change the sum, and a step or a pause before it shows in full.

| option | outcome |
| --- | --- |
| Keep the readings, with their round trips | Not built. It mends the slow network, but no reading from before a pause can show the pause |
| Send only the age, and let the node date the event | Not built. Each send would have another time, so every hedge would be a differing copy |
| Date a wrong stamp anew, as the node's time less the age | Not built. It is right if the machine stood still before the stamp, and wrong if it did so afterwards. Nobody can tell which |
| Allow a request its whole timeout for the way | Not built. With a timeout of 5 s, a clock that is 5 s behind would pass |
| Never give up a stamp, and let it expire | Not built. Wrong stamps would slow the resends of right ones for ten minutes |
| **Refuse by the sum, and give up only on proof** | Chosen |

**Proof.** A slow request looks just like a slow clock, so the receiver refuses both. The sender knows the round trip, and takes a refusal that came after 250 ms for a delay.
The resender gives a stamp up when two nodes have refused it sooner and none has taken it. One isn't enough, since that node's own clock may be the wrong one.

**What the client still believes.** It keeps one number: how far its wall clock was from its monotonic one when a node last agreed with it. That decides whether it may date its own calls, and whether a failed event's reply has its stamp. Doubt is safe in both.

We considered leaving the time out of every reply that no node has answered. Then no wrong stamp could reach a caller. But a caller's retry after a plain outage of five minutes would be dated five minutes late, with all clocks right. That is the worse mistake, and far more common.
So a caller on a machine that has stood still can get a wrong stamp until its first answer, and can store it by sending it back as a `time`.

**Wrong guesses.** We first meant to tighten the replicas' check of a frame's `as_of`, and change no protocol. But a retried frame rightly has an `as_of` that is 3 s old. So frames carry the stamp's clock, from cluster version 4 on. Until then a busy client's stamps may be 5 s behind.
We also first stamped a rechecked event at its start and checked it by its probe's time, which made a stamp that was ahead look like the caller's mistake.
And we first timed the round trip from the send. A process that is paused between stamping and sending then has its right stamp promptly refused, so the proof now counts from the call's start.

**Compatibility.** A server of 0.6 refuses unknown keys and parameters, so the age is a header. A stamp without it isn't judged, as before. The flag on a relayed call is one that 0.6 ignores.

**Cost.** A write frame with a stamp has one or two more bytes. A call reads no more clocks than before. A network that delays every request by over 1.25 s stores no stamped event until it mends, where 5 s were allowed.
A stamp that is held while its machine stands still is given up, though it was right.
