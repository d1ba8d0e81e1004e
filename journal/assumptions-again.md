# The assumptions, read once more

**Problem.** [The limits](../docs/limits.md) list cases in which Velocity can't know that it is wrong. [One attempt](assumptions.md) had been made on each, and yet one of them [gave way](bugs/0.6-leads-4-standby-keeps-a-hole-from-before-the-finish.md) to a fix of twenty lines.
That fix didn't notice the fault. It mended the harm afterwards, from evidence that something else still had. So we asked of each case: who else still has the evidence, and could they bring it back unasked?

Only the two that gave way were run. The rest is from reading.

| case | is a fix possible? |
| --- | --- |
| An erasure that only lost disks had | **In part, and built.** The backup often has it. See below |
| A field's name that only a damaged log had | **In part, and [built](bugs/0.6-leads-20-last-writes-lose-a-field-with-the-logs-end.md).** The node's map had it too. If that is lost as well, no byte has the name, and the node warns |
| A second `init` on emptied nodes, without the note | Not on the nodes: their disks, flags and peers are those of a first founding. A note in the user's home folder would cover one machine without TLS. But it would refuse every second trial with the default name, and a pod has no such folder. A backup to the old place does refuse the new cluster. It can't flag it, since a cluster that was made anew on purpose looks the same |
| Most disks go back unseen | No. The disks are those of a power cut, and by the case's terms every observer and backup is silent. Only flagging every power cut would cover it, and then each would need an operator |
| Removed nodes start from old snapshots | No. They know no address of the present cluster. With a lease they would renew it as the same cluster in the same term. The lease could name the map's latest resume, but a rightful restore of every disk would then be refused too, and that is a new stored form for a case that needs its own `backup --follow` |
| A false `promote --yes` | Only with a third party, which is the lease. [Two](bugs/0.6-leads-5-promotion-skips-a-lease-that-the-backup-names.md) [ways](bugs/0.6-leads-6-snapshots-turn-the-lease-off.md) of losing that are closed now |
| A false `--stopped` | No. The other side has a majority, and nothing reaches it. The side that was told is flagged already |
| A copy lacks its source's later events | No. Its bytes don't depend on them. A standby is the form that flags until it is told |
| A copy lacks later erasures | No, for the same reason. To refuse every restore until an operator confirms would add a question, and no knowledge |
| A restored node takes a revoked token | Only by refusing all tokens until it has reached a control seat. A node that can't reach one would then refuse the admin's token too, which `status` and `accept-risk` need just then. Refusing only callers would stop a healthy shard whenever one of its nodes restarts while the control shard is down |
| Valid files with mistakes | No. Each has the bytes of a sound file. We found no evidence beyond the first attempt's |
| Joined lists of erasures | No. `tok_2device` is a valid card, and no second header is left to see |
| A cut copy of `tokens` | Only with a last line that every whole file must have. Operators edit that file by hand and revoke by deleting lines, so a file without it would have to be refused, and a revocation would then silently fail. That is worse than refusing callers, which shows at once and loses nothing |
| Bad memory | No. A flip before the first checksum makes an event that the caller could have sent. Counting twice would cover only later ones, at twice the cost |

## The backup gives lost erasures back

A round already noticed that the cluster's tombstones no longer continue the backup's, and then only copied them all again. The erased identifier stayed countable until someone ran `restore`, which no runbook asks for after `accept-risk`.

The round now first sends the backup's tombstones to the cluster, as a restore does. It must do so before it saves its manifest, since that takes the cluster's count and hides the loss.

**Cost.** That one round waits for the control shard. At a damaged file of tombstones it warns and gives up the rest, or that file would stop the backup for good.

**Test.** `backup.ABackupGivesItsClusterBackTheErasuresThatItHasLost`.
