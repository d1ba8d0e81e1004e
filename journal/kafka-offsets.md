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
