# Very many shards take a small node past its `--memory`

**Still open.** No fix was tried, since lost data and wrong answers came first.

**Found by** the test of growth, in release 0.6.

**How it showed.** Three nodes of 256 MiB with 200 shards peaked at 510 to 552 MiB, at 300 events a second. With 128 shards the peak was 270, and with 8 it was 127.

**Cause.** Likely, from a heap profile: each replica has about 0.9 MB of buffers that are in no budget. `checkFit` counts only seats.

**Left to try.** Size those buffers by the replica's share, or refuse a shard count that the memory can't hold.

**Test.** None yet. It takes the resident memory of a real process with hundreds of replicas, which varies from run to run.
