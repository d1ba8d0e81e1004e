# Explaining a value

**Partly superseded** by [records](records.md) and [runs](runs.md), which replaced the views. The recount stands, and the figures are the first engine's.

**Problem.** The views hold figures, and for small keys id hashes, but no id texts. Those are only in each event's home shard, and a slim
row doesn't say which shard that is.

**Options.** An index from key to log position, or the id's text in every row, would each tax every write for a call that a person makes now and
then; neither was built. Reading the copies out of the views would be quick for small keys, but would only repeat what the views say.
Recounting the log costs nothing until it is asked for, and checks the served value on the way.

**Finding the texts.** A key's row and its home row are logged within a fraction of a second of each other, also for imports and late events. So
each shard bisects its log by time, and reads only around those moments.

**Looking back.** An exact recount needs the id memory before the window, which would make a one-minute window scan a day of log. The first
scan leaves that out, and the served value tells whether that was enough.

**Measured.** A 30-day window took 0.04 s with 10,000 events in the cluster, and 0.08 s with 3 million. That was a key with 60 events, on three nodes of two cores with
36 shards and their files in memory. A 7-day window whose ids were on another shard took 0.08 s at both sizes. Nothing larger was timed.
