# A cluster that 0.4 took down with many shards can't finish the upgrade

**Found** by the test of the fix for many shards. **Open.** Three nodes on four cores went down under 0.4 while growing to 250 or 300 shards. Restarted on 0.5 they stayed down, and `upgrade finish` and `shards 1` failed for the 80 s watched. With 60 shards both worked.

**Cause.** Until the upgrade is finished every beat has all reminders, so the work grows with the square of the shards. That keeps down the control shard, which the finish needs.

**To try.** Let `beats.send` go by what the receiving peer speaks, and not by the active version.
