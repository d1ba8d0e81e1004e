# A slow restart of all nodes didn't repeat

**Found by** one run, in which the first event was stored 8 s after all three nodes had restarted. Release 0.6 had taken 2.4 s.

**What we tried.** Three nodes shared three cores, and the two builds ran in turn, with and without TLS. The times are from the start of the last node to the first stored event, in seconds.

| scene | restarts of each build | 0.7 | 0.6 |
| --- | --- | --- | --- |
| idle, after SIGKILL or SIGTERM | over 50 | 0.1 to 0.8, and once 2.1 | 0.2 to 0.8 |
| idle, without the witnesses, as after a reboot | 6 | 2.3 to 2.4 | 2.3 to 2.4 |
| two shards at 5,000 events a second, after SIGKILL or SIGTERM | 10 | 0.9 to 1.9 | 0.9 to 1.9 |
| the same without the witnesses | 2 | 2.9 and 3.1 | 3.0 and 4.0 |

A proxy that stayed up stored its first event within 0.1 s of a node's. So the builds don't differ. The 2.4 s is a resume's [wait for observers](../../docs/membership.md), and we don't know what the one run met.
