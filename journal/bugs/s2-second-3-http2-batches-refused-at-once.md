# s2-second-3: batches over HTTP/2 were refused without waiting

**Found by** a tester. With 20 batches at a time from curl, about a third got 503 at once, and so did some single events. Over HTTP/1.1 none did.

**Cause.** A request that shared a connection was first charged, without waiting, against the memory that admitted batches had just filled. Those that got past that held their charge while they waited for more of the same memory.

**Fix.** Over HTTP/1.1 a waiting request is covered by its connection. So a caller's request over HTTP/2 now counts against its token's connections, and then waits for memory in the same queue. gRPC's calls, which never wait, and strangers' requests are charged as before.
Waiting for the first charge would have left the bodies of waiting requests without a bound. The script's 600 batches and 3,000 events now all get 200.

**First attempt.** Each request counted as one connection. But up to 64 KiB of its body waits in the process, where HTTP/1.1 leaves it in the kernel. So one of 48 KiB or more counts as two.
One node with `--memory 256MiB` was sent 2,000 batches of 1,000 events, 1,000 at a time:

| | got 200 | peak resident, MiB |
| --- | --- | --- |
| before, 2 runs | 349 and 393 | 286 and 290 |
| as one connection, 3 runs | 1,117 to 1,288 | 244 to 262 |
| as two, 1 run | 546 | 230 |
| HTTP/1.1, 1 run | 1,128 | 196 |

**Cost.** Half as many large batches can wait as over HTTP/1.1: 512 for a token at that size. A token's requests over HTTP/2 leave it fewer connections.

**Seen, and not explained.** In that flood curl 7.88 got the status of most refusals but not their bodies, before the fix too. Leaving out `Connection: close` made it worse.

**Test.** `server.RequestsThatShareAConnectionWaitForMemoryAsIfEachHadItsOwn` failed before.
