# Joined appends could outgrow a link's frame

**Found by** reading, as a lead in the list of known bugs. It wasn't seen on real processes.

**Cause.** Raft cuts its appends at 512 KiB, and `joinAppends` puts those that continue each other together again, so that a follower syncs once.
It counted entries, up to 128, and not bytes. In a test, 128 entries of 256 KiB gave one message of 33 MB, and a link's frame holds 16 MiB.

**Fix.** A joined message holds at most 4 MiB of entries, as much as a message of a catch-up may. Larger bursts take more messages.

**Test.** `TestJoinedAppendsFitALinksFrame`, which failed without the fix.
