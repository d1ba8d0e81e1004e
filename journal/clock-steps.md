# A clock that steps back

**Problem.** An event without a `time` is dated by the process that takes it. If that clock is behind, the event can fall before a reset that it followed, and the count since the reset reads `ok` and too low.
Replicas can't refuse it, since a call that has waited looks the same, so they allow 5 s. A node [looked at its own clock](bugs/0.4-promises-4-seatless-node-stamps-for-2s-after-a-clock-step.md) ten times a second, which left the calls in between.

The Go client and the proxy had the same flaw for as long as their clock was 1 to 5 s behind. They noticed, and relayed their calls so that a node dated the *arrival*. The event's own time still came from the slow clock.

**Decision.** A pool of coordinators keeps the cluster's time as an offset from its monotonic clock. Each call already reads both clocks, so one comparison shows that the wall clock is a second behind, and the call is refused with `clock_skew`.
A node has that time from its watch, and refuses every call. A client has it from the nodes' welcomes, and refuses only events without a `time`.

| option | outcome |
| --- | --- |
| Look more often | Still leaves calls in between |
| Read the clocks again in a check of its own | Two more readings for each call, for values that the call has already |
| Have a client date events by the nodes' time | Not built. It would guess after all clocks have stepped, and hide a clock that needs mending |
| Have the relaying node date them | Not built. A hedged call would get two times, and the protocol would change |
| **Compare what the call has read** | Chosen |

A client refuses only if half of its last three readings are ahead, and the latest too. So one node's wrong clock doesn't stop it, and one reading is enough after all clocks have stepped. A client without the hashing secret now reads a node's clock once a minute too.

**Measured.** The comparison takes 1.4 ns (`go test ./internal/coordinator/pool -run none -bench DatesTooEarly`), and reads no clock.

We built both releases with a `time.Now` that a signal sets back by 4 s, and sent events one after another for 1.5 s after the signal. Three runs of each, in turn, on four nodes and a proxy:

| events stored 4 s early | 0.5 | now |
| --- | --- | --- |
| a node with seats | 12, 4, 6 | 0, 0, 0 |
| a node without | 7, 2, 16 | 0, 0, 0 |
| the proxy | all: 214, 677, 291 | 0, 0, 0 |

**Cost.** After all five clocks stepped together, the nodes stored again within 0.14 s and the proxy within 1.1 s. In 0.5 all did within 0.1 s.
A client that is 1 to 5 s behind no longer stores events without a `time`.

**Tests.** `pool.ANodeRefusesTheFirstCallAfterItsClockStepsBack` and `pool.AClientDatesNoEventAfterItsClockStepsBack` store the event without the comparison.
