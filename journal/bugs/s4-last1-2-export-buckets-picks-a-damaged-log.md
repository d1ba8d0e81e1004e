# s4-last1-2: `export buckets` keeps picking a damaged log (open)

**Found by** a tester of the latest fixes.

**How it shows.** One of three nodes is down, so a replica with a damaged log can't be rebuilt yet. If it has the shard's first seat, `export buckets` exits 1 with "stored data is damaged" until the third node is back.
No value is wrong, and `export events` goes on to the sound replica.

**Cause.** An export begins with the first seat. That replica accepts though it knows of the damage, and sends buckets as it finds their keys in its log. Once one is written the error is final, since another replica would repeat it.

**Why it is open.** No fix has been tried. The export should ask such replicas last, but nothing that it is sent says which they are, and the status says so only in a sentence for people.
A replica that refused outright would also fail the exports that end before the damage.

**Test.** `velocity.KnownBugAnExportOfBucketsPicksAReplicaThatKnowsOfItsDamage` is expected to fail.
