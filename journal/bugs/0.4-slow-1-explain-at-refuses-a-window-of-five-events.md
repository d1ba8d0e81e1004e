# `explain --at` refused a window of five events

**Found by** the test of [the bound on explanations](0.4-B31-memory-past-the-bound.md), which made it three times as likely. Release 0.4 does it from 500,000 events a day.

**How it showed.** A merchant had 170,000 events that day, and five in its last minute. A node of 512 MiB called its 1m count too large.

**Cause.** Each shard sent all the key's copies from the id memory before the window, since an id's copies may have different homes.

**Fix.** The node first gathers the window, and then asks for the earlier copies of just those ids. A shard of 0.4 sends all both times, and the node drops the rest as it reads.
Ids that were only logged later, and the copies of a reply that broke off, no longer count against the room.

**Weighed, and not built.** Taking the window again in the second round would find new ids on a busy key, and never settle.

**Cost.** A second round, in which the window's part of the log is read again.

**Test.** `server.AKeysEventsBeforeTheWindowTakeNoRoomUnlessItsIDsRepeatThem` failed before, and also holds that replays aren't counted.
