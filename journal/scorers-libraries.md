# Libraries for scorers in Java, Python and TypeScript

## The problem

Most scorers aren't in Go, and we gave them three examples on their languages' stock HTTP clients. A trial as a fraud team found that each hung for over 5 s when its proxy was paused, though its comment said that no timeout was needed.
Two of them indexed a feature that may be absent, and Node rounded values past 2^53. A team had to write its own deadline, retries and types.

The targets were under 0.3 ms over a bare call, and no call more than 2 ms past its deadline with a node or a proxy paused.

## Which HTTP client

We timed the stock clients through a proxy, alternating with a bare call, which writes to a socket and reads once. These are medians of 1,000 calls in one run, with four values in a reply, on a crowded machine (load 24).

| Client | µs | Bare | Added |
| --- | --- | --- | --- |
| Python `http.client` | 1,196 | 894 | 302 |
| Node `http` | 1,564 | 1,149 | 415 |
| Node `fetch` | 2,389 | 1,149 | 1,240 |
| Java `HttpURLConnection` | 1,010 | 670 | 340 |
| Java `HttpClient` | 1,654 | 670 | 984 |

Each had used up the 0.3 ms before any work of ours. Deadlines were the stronger reason. `http.client` and `HttpURLConnection` time each socket operation and not the call, and asyncio has no HTTP client.
The others cancel a call by closing its connection, so every timeout in an overload would cost the cluster a handshake.

So each library has its own HTTP/1.1, in 36 to 53 lines. It takes one response with a `Content-Length`, and closes the connection on anything else. We didn't try gRPC, which would be a dependency.

## The design

All three have the same parts under the same names: a connection, an endpoint with the connections to one address, and a call.

- **No call connects.** An endpoint keeps two spare connections, and opens them in the background. A call only waits, so one timer covers name lookup, TCP, TLS and the reply. A handshake that began inside a 4 ms call would never finish.
- **A late reply keeps its connection.** It is read and dropped. Until it comes, the address counts as troubled, and calls prefer another. So a pause costs a few hedges, and not one for each call, which the ration wouldn't allow.
- **Hedges are rationed** to one call in ten, with a burst of twenty. In the test, 300 calls that fail everywhere make 349 sends. A reply of `overloaded` gets no second send.
- **A call that ends withdraws what it hasn't sent.** Otherwise `refused` would be a lie, since a connection that opened later would send the event.
- **Python's blocking client runs the asyncio one on a thread.** A second implementation that polls on the caller's thread would save two thread switches, and double the code to get right. We didn't build it. The table below has the price.

## Stamps, clocks and revisions

Two sends of one event must have the same time, so the library must stamp it. That has two traps.

**A revision must never be stamped,** or it is stored and silently outranked. A separate `revise` call that requires a time doesn't close this: the revision number is an ordinary field, whose name only the cluster knows, so `record` would still take it.
Instead the HTTP body has a new key, `stamp`, in place of `time`. The server already knew stamped events from Kafka, and refuses a revision among them. The key also tells a proxy not to take or resend the event when its own clock is wrong.
A proxy on the scorer's machine has the same clock, so the library's own check could never see that.

**A wrong clock must be caught before the event is stored.** A node takes any time from a day ago to a minute ahead, so checking a reply's `as_of` is too late. Each connection therefore opens with an empty read, which also checks the token, and keeps its `as_of` beside the monotonic clock.
A stamp that is over a second away from that causes one fresh reading, and is then refused. The reading belongs to the connection and not the client. So a node with a wrong clock loses only its own calls, and the libraries need no vote among clocks.

A hedged call can meet its own other send, and be told `duplicate`. The Go client marks its sends, and HTTP has no place for that. After two sends the libraries report `duplicate` as false.

## Timings

`go test ./clients -run none -bench . -benchtime 1x` starts three nodes with TLS and two proxies. One caller sends payments that have twelve values, in turn through the library and as a bare call, 2,000 of each after as many to warm up.
The cluster is otherwise idle: we didn't time the libraries against a cluster at its peak.

**Both runs were on a crowded machine,** with a load of about 60 in the first and 33 to 57 in the second. All processes shared four cores, which others used too. We have no quiet run.
The first run came before the two small changes to Python and Java that are listed below.

| µs, first run; second run | Library p50 | Bare p50 | Added | Library p99 | Bare p99 |
| --- | --- | --- | --- | --- | --- |
| Java | 2,212; 1,673 | 1,791; 1,253 | 421; 420 | 11,374; 7,034 | 12,408; 3,759 |
| Python, blocking | 2,296; 2,113 | 1,435; 1,367 | 861; 746 | 8,389; 6,859 | 7,719; 6,340 |
| Python, asyncio | 2,704; 2,036 | 1,983; 1,496 | 721; 540 | 9,800; 6,859 | 9,646; 6,178 |
| Node | 2,190; 1,022 | 1,856; 939 | 334; 83 | 6,206; 6,274 | 6,121; 8,362 |

**The target of 0.3 ms was missed,** except by Node in one run. A p99 of 4 ms can't be judged here, since bare calls missed it too.
If a quiet machine confirms the miss, the next steps are to have Java's and Python's callers read their own replies, which saves the thread switches.

Then each form made 300 calls with a deadline of 4 ms in each of four states: its first proxy or node paused, with and without a second address.

| First run; second run | Calls over 2 ms late, of 1,200 | The same with nothing paused | Latest, in ms past the deadline | Median lateness in ms, with the only address paused |
| --- | --- | --- | --- | --- |
| Java | 10; 1 | 9; 0 | 4.1; 2.3 | 0.1 to 0.2 |
| Python, blocking | 45; 0 | 10; 0 | 6.1; 1.7 | 0.7 to 0.9 |
| Python, asyncio | 24; 2 | 22; 0 | 7.0; 2.3 | 0.3 to 0.9 |
| Node | 2; 0 | 5; 2 | 5.8; 1.1 | 0.3 to 0.7 |

So the target of 2 ms held for 98.3% of the calls in the first run and 99.9% in the second, but not for all. Python's and Node's timers count whole milliseconds.
With a second address, 222 to 293 of 300 calls were `ok` during the pause in the first run, and 290 to 300 in the second.

## What we guessed wrong

- We expected our own HTTP to beat `http.client` clearly. Against a mock on the crowded machine, the asyncio form took 974 to 1,171 µs, `http.client` with JSON 1,012 to 1,152, and a bare call 589 to 647.
  Encoding and decoding take 19 µs in a tight loop. A call's profile is flat, so we put the rest down to an interpreter whose caches are cold after every wait.
- asyncio allocates 256 KiB for each read. A `BufferedProtocol` saved 22, 46 and 25 µs of CPU a call in three runs, and no time that we could see.
- Java's first call took 26 ms, and 10 ms once `connect` made an empty read to load a call's classes. Those are single runs under different loads.
- Debian's Checkstyle can't parse `sealed`, so CI takes conda-forge's. One of ESLint's dependencies ships a Go package, which `go test ./...` found, so go.mod ignores `node_modules`.

## Tests

One file of cases runs against all four forms at once, through a small driver for each, on a real cluster. Two HTTP servers of the test's own stage what a real one does only rarely, such as closing a connection just as an event arrives.
We planted ten flaws across the libraries in one run, such as no check of the host name, no ration, and `time` for `stamp`. Each made a case fail.
