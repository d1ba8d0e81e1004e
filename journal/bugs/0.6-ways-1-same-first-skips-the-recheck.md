# With a `same` first in the file, unconfirmed mistakes were reported

**Found by** the test of the ways in, on real processes.

**How it showed.** A node without a majority answered 400 for a field that had just been declared. A consumer set 100 sound records aside.

**Cause.** The probe planned its read like a caller's. A `same` lacks its compared field there, so the probe asked no shard, and passed for answered.

**Fix.** The probe always asks its feature's group.

**Cost.** None.

**Tests.** `intake.AProbeAsksAShardWhateverFeatureComesFirst`.
