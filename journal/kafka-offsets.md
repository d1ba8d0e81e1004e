# Accounting for every offset

**Problem.** The consumer relied on Kafka to say that records were gone, which it does only for a committed offset out of range. Quiet partitions, expired offsets, compaction and a recreated topic all lost records in silence.

**Decision.** A group owes every offset from 0 on. Each is polled, or shown to be an aborted transaction, or skipped at the operator's word.

| question | chosen | passed over |
| --- | --- | --- |
| Is a group without offsets new, or expired? | It matters only if offset 0 is gone. Then the operator says so once | A flag for every first start would break all scripts that begin on a fresh topic |
| Is a hole compaction, or an abort? | Read it again without isolation | Refusing compacted topics would stop consumers that keep ahead of the cleaner, and miss a policy that was changed back |
| Where does a topic's id outlive the topic? | In the metadata of the group's offset in the dead letters' topic | Only in memory: a service manager's restart would hide the loss. In the cluster's map: a new route and format. As a record among the letters: their readers would see it |

The note expires with the group's offsets, so we later gave [the cluster's map a copy](bugs/0.4-data-9-recreated-topic-stalls.md) after all.

Our first test of compaction never reached the check of holes: kfake moves a partition's start past a compacted head, so the test needs a surviving record before the hole.

All of this ran against kfake alone.

## An id in each offset

**Problem.** Some brokers keep a deleted topic's offsets. The note has one id for the whole topic, so the member that changed it had to reset every partition's offset at that moment. That failed in two ways.
A partition that [the topic gained later](bugs/0.4-pipes-14-gained-partition-keeps-a-former-offset.md) went by its former offset, and 27 of 28 events counted. And a slow member's reset [rewound the others](bugs/0.4-spark-1-slower-member-rewinds-offsets.md) by 6 records.

**Decision.** Each commit carries its topic's id as metadata. A partition's owner judges its offset alone, whenever that turns up, so no member needs to write another's.

| option | outcome |
| --- | --- |
| Reset the partitions that the topic doesn't have yet | Not built: Kafka refuses offsets for partitions that don't exist, and the rewind stays |
| Ignore every offset without an id | Not built: an upgrade would replay each topic, and an operator's reset would be lost |
| **Judge tagged offsets by their tag, and others by the note** | Chosen. Both tests pass. A member tags an offset as it takes the partition, so quiet ones are tagged too |

A prototype left a former topic's tag in place if the offset happened to be where the new topic begins. The next start would then have gone back to 0, and reported a loss. Now the owner always replaces it.

**What stays.** Untagged offsets are still reset by whoever changes the note, so both faults remain for a topic that was remade before this release first read it. A consumer of 0.5 ignores tags, and nobody resets a tagged offset for it. So a remade topic needs all consumers upgraded.
