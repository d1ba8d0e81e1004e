# K23, K39: callers could take any amount of memory, and one token all of it

**Found by** the list of known bugs.

**Cause.** Each stream and upload had a limit, but their number had none that followed `--memory`. Nothing was counted by token.

**Fix.** gRPC calls, streams and HTTP bodies over 16 KiB are charged, before they are read, to an eighth of `--memory`. A stream starts with 16 requests in flight and grows to 1,024 only while memory is spare, since charging its worst case would allow a small node 16 streams. Connections are bounded by `--memory` too. Of both, a token gets no more than it leaves free (`platform/quota`), which needs no setting.

Peak resident memory of one of three nodes with `--memory 512MiB`, one run each:

| | `fcd9a36` | now |
| --- | --- | --- |
| 400 streams that aren't read | 829 MiB | 152 MiB |
| 2,000 stalled uploads of 1 MB | 2,306 MiB | 129 MiB |

**Cost.** A stream's flow window is 128 KiB, not 1 MiB. Each gRPC call takes three more locks. Throughput wasn't measured.

**Tests.** `server.OneTokensStreamsAreBoundedAndLeaveRoomForOthers`, `server.StalledUploadsAreBounded`, `server.OneTokenCannotTakeAllConnections`.

**Limits.** The charges are estimates. [Two kinds of batch](s2-clients-1-2-batches-passed-the-memory.md) escaped them at first. [One token's flood of calls](late-2-slow-shard-fills-the-window.md) has its own entry.
