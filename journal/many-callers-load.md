# Load from a thousand callers

## The problem

Every figure came from one busy Go client, whose calls share frames. A real fleet is hundreds of processes that each send one event at a time.
The generator had to stand in for a thousand of them at 165,000 events/s, on twelve cores. That is 71 µs of CPU for an event, if no core is ever idle.

## Choices

**One schedule for many callers.** A Poisson stream whose arrivals each go to a random caller is the same as independent Poisson streams, so no caller needs a timer or a goroutine.

**A busy HTTP connection is passed over.** At 165 events/s and 1 ms each, about one arrival in six would find its connection in use. Queueing there would add most of a round trip to the p99, where a real
caller's pool would take another connection. So the request takes a random idle one. A thousand connections still close the loop once answers take 6 ms.

**A gRPC client of the generator's own.** grpc-go has a reader and a writer goroutine for each channel, and needs one for each call. It wasn't measured at a thousand channels; the guess was that it would take all the cores.
The small client uses `x/net`'s framer and `protowire`. Without `--callers`, unary gRPC still goes through grpc-go.

**A late answer isn't ok.** HTTP and gRPC answers were awaited for a second past their timeout, and counted as ok if they came.

## Who reads the replies

The first design (`5bc975a`) had six lanes that sent for any caller, and three pollers that read. The second (`113d470`) gives each lane its own callers, and has it read their replies between sends,
so ten lanes fit. Go clients read on goroutines of their own, and get eight lanes.

Single runs of 5 s at 169,000 events/s on a quiet machine. The servers changed between the two as well (`f09745b`, `5d0fa3e`), and the effects of more lanes and of owning callers weren't separated.

| a thousand callers | p99 of the generator's lateness, ms: first | second | its CPU for an event, µs: first | second |
| --- | --- | --- | --- | --- |
| HTTP | 2.7 | 0.60 | 43 | 45 |
| HTTP with TLS | 2.9 | 1.6 | 50 | 47 |
| gRPC streams | 1.7 | 0.44 | 41 | 43 |
| unary gRPC | 83 | 1.2 | 42 | 45 |
| Go | 22 | 3.3 | 53 | 53 |
| Go with TLS | 22 | 4.7 | 55 | 57 |

One busy Go client has a lateness of 0.4 to 0.6 ms, and 28 to 34 µs. The floor's p99 was 1.1 to 1.6 ms.

The wrong guess was that a send costs about a loopback write, 5 to 8 µs. Four lanes could send only 141,000 events/s through Go clients, which is 28 µs each, so six were four fifths busy.
A profile on a loaded machine was flat: the write is a sixth to a quarter of the CPU, naps 6% to 18%, and parsing an HTTP reply 19%. The second guess, that keeping a caller on one core would save CPU, didn't show either.
Any saving may have gone on the added lanes' naps.

## What is left

With Go clients the generator still uses nine of its twelve cores, and is late by more than the 2 ms that it should measure. Unary gRPC and HTTP with TLS are marginal.
Read any such figure beside its lateness. [Lanes that poll, and Go clients in child processes](callers-process.md), later ended that.
