# Sending failed events again

**The problem.** Two nodes were paused for 3 s while a caller sent 201 attempts on one card. Afterwards the card read 43, `ok`. That kept the promises, since the other 158 were never acknowledged. But a scorer has moved on after 4 ms, so nobody sent them again, and counts were low just after an outage or an attack.

**Where it lives.** In the Go client, behind `ResendFor`, and the proxy turns it on. Nodes don't do it for HTTP callers: a node that can't store an event is the wrong place to keep it.

**What is kept.**

| option | outcome |
| --- | --- |
| The hashed, encoded event | Not built. It depends on the definitions that encoded it, which may change or be lost in ten minutes, and a token without the secret has no such form |
| A clone that is made only after a failure | Not possible. The caller's buffer is reused once the call has started |
| **The caller's fields, copied into a buffer that the call reuses** | Chosen. Against a fake cluster a call took 1,306 to 1,420 ns without it, and 1,128 to 1,480 with it, in three runs each on a busy machine. Neither allocates. A held event of six fields counts as 672 bytes |

The price is that raw identifiers stay in the proxy's memory for up to ten minutes.

**The pace.** A thousand proxies recover at the same moment, so whatever one may add, the cluster gets a thousandfold.

| option | outcome |
| --- | --- |
| A window that grows until a resend fails | Not built. Resends have long timeouts, so live calls would fail first |
| A fixed rate | Not built. It is a storm from many small proxies, or too slow for one large one |
| Stop at any live failure | Not built. With a 4 ms deadline some calls always fail, and nothing would be resent |
| **Half of what live calls store, less four for each that fails, doubling from one** | Chosen. All proxies together add at most half of the cluster's own load, and 1,000 a second each. At one live failure in nine, that half is gone |

In a test with a simulated clock, a failing cluster got under 25 resends in 3 s beside 30,000 live calls, and the backlog was gone within 7 s of its return. The pace has not been timed against real nodes under overload.

**Clocks.** A resend carries its first stamp as an explicit `time`, which no node can tell from a caller's. So a stamp is dropped if its own call was refused for the clock, or if the nodes' clocks, as the client has read them, contradict it.

At first any `clock_skew` dropped every earlier stamp too. That was wrong: a node also gives that reason for a frame that has waited 5 s, and while it doubts its own clock. On starved cores a proxy so [gave up 436 of 4,603 events](checking-0.6.md#the-second-check-revisions-regrouping-and-speed-work). The readings alone already showed a wrong clock, so we removed the second rule.
