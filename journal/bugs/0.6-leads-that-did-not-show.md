# Leads that didn't show

**A consumer with a slow clock refuses undated records.** Nodes have judged stamps more strictly since 0.6, and a consumer stamps an undated record with its Kafka timestamp. We ran real consumers whose clocks were 1, 2, 3 and 4 s slow. Each stored all five records, and set none aside, as 0.6 does at 3 s. At 30 s both releases are refused for `clock_skew`, log that, and commit nothing.

**`serve --features` founds a cluster that `features apply` would refuse.** `serve` does start with 400 calendar windows, but it founds nothing. `init` refuses with "the definitions would take 743 KiB, and the limit is 384". The check stays there, since a node of a cluster that already has such definitions must be able to start on an empty folder.
