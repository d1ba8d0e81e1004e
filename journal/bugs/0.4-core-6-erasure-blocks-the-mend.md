# Damage that an erasure found cost the whole log

**Found by** the tests of the core and of aged storage, on real processes.

**How it showed.** An erasure met one flipped byte. No mend followed, and 3 s later the replica gave up its log.

**Cause.** Nothing was amended while the log was damaged, and the mender took no entry until all was amended. That rule [had a reason](review-of-sweeps-copies-and-mends.md): a peer's entry may have lost the identifier by which the amendment finds its row.

| option | outcome |
| --- | --- |
| Peers put off their sweeps | Not built: they may have swept before the damage is found, and one bad disk would delay every erasure |
| Take the entry, and always count the log again | Not built: that takes the replica out of service, and for longer than a copy |
| **Take the entry if the damaged file's checksum fits it** | Chosen first. A piece's checksum is in the index, and a block's at its start, so a flipped byte nearly always spares it |
| **Otherwise take it, and put the counts in doubt** | Chosen second. The replica stores and covers, but neither gives values nor sweeps until it has audited them. The note of doubt is synced before the file is replaced |

Counts that fail an audit are made again only once the shard can spare the replica. Before, it left at once.

**Cost.** An audit, where the damaged entry is one that the erasure changes and the peer has swept it. That audit then usually finds the row, and the counts are made again. No format or message changes.

**Tests.** `sim.DamageThatAnErasureFindsIsMendedInPlace` failed in all four cases. The two older tests of scrubbed entries still pass. `shardlog.ADamagedFileTellsWhetherEntriesAreThoseThatItHad` has the checksums.
