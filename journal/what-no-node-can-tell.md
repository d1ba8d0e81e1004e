# What no node can tell

Three known wrong answers stay open because their entries argue that no node can notice them. Each argument shows two histories that look the same.
We tried to break each by looking for evidence that it leaves out. All three claim too much. Three fixes came of that: [a copy notices that it is one](bugs/folders-left-behind.md), [records have parity](bad-ram.md), and networks are flagged after an upgrade.
The other designs below are not built. Only the figures marked as measured come from a run; the rest is from reading the code.

## Most disks go back unseen

[The argument](bugs/K1-older-disks-after-a-reboot.md): after two disks go back and reboot, every byte is as after a power cut at the time of the copies.

| evidence | outcome |
| --- | --- |
| The file system's own records | **Gives way for copied files.** Measured: `cp -a` to a new name changes a file's inode and birth time. Over an existing file it changes only the change time, as any `chown` does too. A snapshot of the volume changes nothing. And a cluster whose folders were rightly copied to new disks looks the same, so it would wait for `accept-risk` |
| The third replica's other shards | In use: [a folder is judged as a whole](disk-trust.md) |
| Clocks, or a note of a clean stop | Holds. A copy looks like a machine that has been off since then, with or without the note |
| Copies from two different moments | Holds. The later one can condemn the earlier, but one older disk is within the promise, so the shard must resume |
| Coordinators | **Gives way.** The one that got the acknowledgement knows that both disks were further. It may be a Go client, or another node of a larger cluster |
| Waiting for an operator whenever a majority has rebooted | Sound, but every power cut would then need one |

**The fix that exists.** Each node tells two nodes outside its shards how far its logs are saved, and they keep that as peers do now. A resume after a reboot waits for one of them.
It adds nothing to a request. It changes the resume protocol, makes a shard's return depend on other shards' machines, and does nothing for three nodes.
The resume's conditions were not open to change, so it isn't built. Without the wait it would only race the resume. With three nodes the only keepers are clients, which a resume can't wait for, or a store outside the cluster, such as the backup's.

**What holds:** three nodes alone, with disks that go back by snapshot. Release 0.5 built the fix, as [observers](observers.md).

## Bad RAM

[The argument](bugs/K8-K9-wrong-runs-and-resident-records.md): a 7 that becomes 6 as it is counted leaves the same record as a 6. That covers one of three moments.

| the bit flips | who could tell |
| --- | --- |
| in the coordinator, before the frame is made | Nobody, ever: all logs agree. Only the caller has the right amount |
| as a replica counts | Only another replica, or a recount of the log |
| while a record rests in RAM | **That replica.** It now [finds one flipped bit](bad-ram.md) in a record |

The argument also says that no request waits for a second replica. But a write waits for two to sync, and each sends values once they are covered, so the coordinator often has two sets and drops one.
Comparing them looks free, and was our first guess at a fix. It fails because two right sets can differ: each counts whichever concurrent events it has seen.

**The fix that exists.** With each key's values, a replica sends a digest of the events that they count. The coordinator compares values whose digests agree, and on a difference flags them and has both replicas audit themselves.
That finds a wrong figure at about its first use. To serve none, every call must also wait for a second equal set, which a busy key may never give. Both cost bytes in each record and reply, and work in each touch.
Memory with error correction covers all three moments at no cost in the code.

## Spellings of the first release

[The argument](bugs/K21-upgrade-stranded-keys.md): nothing ties a keyed hash to the plain spelling, so a rule that flags one such value must flag all.

| attempt | outcome |
| --- | --- |
| Search the addresses | **Gives way.** A node has the secret, and a translator's /96 has only 2^32 addresses. Measured: one core recovered an address from its hash after 50 million tries in 5.1 s, so a whole prefix would take about seven minutes. Teredo and `64:ff9b:1::/48` have further free bits |
| Look for the translator's former network | **Gives way.** With the default prefix, all hosts behind `64:ff9b::/96` shared one key, so one look-up tells whether a cluster had any. A flag could then be kept to those clusters |
| Search an email's spellings | Holds. One of 20 characters has a million full-width forms, and no end of forms with invisible characters. Trying the likely few is a guess |
| Flag all emails, but only after the first release | Holds in effect. A cluster that came by way of the second release has no record of it, and the others would lose every email feature for a window |

**The fix that exists,** for addresses only: after the upgrade, a job collects the hashes of `ip` from the events in a translator's former network, inverts them in one pass over the prefix, and backfills those events under their hosts' networks.
It needs a new kind of backfill, and puts a tool for reversing hashes into the product. It would mend counts that become right by themselves one window after the upgrade.

**The fix that is built** is a flag. Only a cluster that ran 0.1 or 0.2 within a feature's window gets it.

| flag | outcome |
| --- | --- |
| Look up the translators' former networks at the upgrade, and flag only if one has events | Our first design, not built. It is incomplete: a Teredo host's /64 holds its server's address, so there are 2^32 networks to look up. It also needs a field in the definitions and in backups, and another look-up after each restore |
| Make every network `unavailable` | Complete, but takes values away that are nearly always right |
| **Make every feature that reads a network `stale`, with an age that spans its window** | Chosen. It is complete, also for combined keys and `distinct` networks, keeps the values, and stores nothing. Clusters that had no translator pay with the flag for one window |

`intake.EveryNetworkIsStaleWhileItsWindowReachesBeforeTheUpgrade` failed before.
The same line would flag all emails. It doesn't, since the reference features read emails, so every cluster that comes from 0.1 or 0.2 would flag every reply for a day.

**What holds:** emails.
