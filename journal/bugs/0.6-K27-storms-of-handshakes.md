# A storm of handshakes kept probes out, and could outlast its cause (open in part)

**Found by** the [tests of handshake storms](../handshake-storms.md#what-is-left), and listed as a known issue.

**How it showed.** Go's HTTP client goes on dialling after its call has ended. Once such dials had filled every place, probes failed for seconds.

**Cause.** The port stopped accepting, so probes and other nodes waited in the kernel's queue behind the storm.

**Fix.** A newcomer now takes the place of the oldest dialer that waits for a handshake, from a host that has many. The port waits for that one to close, so the bound on descriptors holds.

Nodes of one core and 256 MiB were offered 20,000 such calls a second for 14 s, and the builds took turns twice. The slowest probe from another address took 0.6 s and over 3 s before, and 0.4 and 0.5 s now.
Under 1% of the calls were `ok` with either build, and the generator was far behind.

**Cost.** A crowd that is larger than all of a node's places loses some dials, where it used to wait in the kernel.

**Test.** `server.AStormThatFillsEveryPlaceKeepsNoProbeOut`.

## Still open

Three nodes of one core were stopped for 200 ms, under `velocity load --via http --blocking` with a timeout of 10 ms. At 6,000 calls a second, all answers were back in the second full second after that.
At 12,000 the storm came and went for the nine seconds that were left. The generator was 70 ms late then, so that run says little about the nodes.
A probe from the callers' own address is neither the newest nor the oldest in their line, and three of 23 took over a second.

We think that the client gives each new connection to its oldest call, which then runs out of time and closes it. Finishing handshakes in batches might get past those calls, and wasn't tried.

`admission.KnownBugCallersThatHangUpGetFewAnswersUnderAnOverload` shows the overload that feeds itself. It is a model, in which each late reply costs a handshake. It has neither the handshakes' turns nor the probes, since only real time shows those.
[Trickled refusals](../trickled-refusals.md#callers-that-hang-up) mostly help such callers.
