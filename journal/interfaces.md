# HTTP, gRPC and the Go client

## The problem

Three ways in, and import, must agree on every key, or an attacker is counted apart by choosing an interface. HTTP and gRPC must
also carry 55,000 events/s a node on cores that are busy counting.

## One path

`intake` validates, canonicalizes and hashes. The Go client is `intake` plus a coordinator, and the HTTP and gRPC servers are
translations onto the Go client. A node's own callers go through the cluster like anyone's, so a node whose replicas are down still answers.
The price is one odd export, `client.Over`. The alternative, an internal layer under both, would have copied each reply once more.

Preparing an event and filling its 12 results takes 1.1 µs and no allocation. Its JSON takes 1.4 µs and at first one allocation: the
body was copied to a string once and sliced, which needed no `unsafe`. `jsontext` was chosen because it gives numbers as written (a key may
have any number of digits) and can be told to tolerate bad UTF-8. No other parser was timed.

## Is net/http enough?

One server with `GOMAXPROCS=3` took a paced 55,000 requests/s over loopback, with a stand-in cluster that answered at once from another
goroutine. Other jobs were using the machine, so p99 (2 to 25 ms) says little; CPU was steady between runs.

| Server | CPU a request | Allocations |
| --- | --- | --- |
| net/http | 47.7 to 47.9 µs | 25 |
| fasthttp 1.40 (the newest couldn't be installed) | 41.9 to 43.1 µs | 1 |
| gRPC unary, reflection codec | 45.0 to 45.7 µs | 95 |
| gRPC unary, generated codec | 42.1 to 43.4 µs | 72 |
| gRPC stream, reflection codec | 35.1 to 35.8 µs | 57 |
| gRPC stream, generated codec | 34.0 to 35.5 µs | 33 |

The guess was that fasthttp would save 40%. It saved 11%: system calls alone are a third of net/http's profile, and no server avoids them
with one request a write. That didn't pay for a second HTTP stack, with its own authentication, beside the admin endpoints.
The cost turned out to be wake-ups, which [http-in-rounds.md](http-in-rounds.md) removes.

The reflection codec was a third of a stream's profile, yet replacing it hardly changed CPU at a fixed rate, probably because a faster
server makes smaller writes. It stays for the allocations, and because it lets a value with bad UTF-8 through to be counted.

## Where the rules were open

| Case | Choice | Why |
| --- | --- | --- |
| A read names a feature but lacks its key | `unavailable`, `missing_field` | A fraudster may control the empty value, and a 400 would hide the other features. |
| An unknown top-level key or parameter | 400 | `feilds` or `stict` would otherwise give a low count without a sign. |
| Bad UTF-8 or half a surrogate in a value | Counted, or left out with a warning | Failing the body would let an attacker go uncounted. |
| The same in an id | 400 | Mending it could make two ids one. |
| An IPv6 zone | Dropped | It is free text, so one host would have endless keys. |
| `1299.0` as an integer | 1299 | Data frames write whole numbers so. As a `key` it is a bad value: digits may be lost. |
| The time `0001-01-01T00:00:00Z` | 400 | It is Go's zero time, and would have been stamped as now. |
| An unacknowledged event over gRPC | Status `OK`, with `outcome` | An error status can't carry the features in the usual way. |
| A Go deadline passes | The flagged reply, not the context's error | The features that are `ok` are still worth having. |

Syntax errors give only a byte offset, because the parser's own message quotes the input, which may be a card number.
