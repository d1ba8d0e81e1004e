# A recreated topic stalled the consumer

**Found by** the test of Kafka, imports and exports.

**How it showed.** It logged UNKNOWN_TOPIC_ID 105,000 times in a minute, and stored nothing. A restart went on, and said nothing of the former topic's unread records.

**Cause.** franz-go keeps a topic's first id, and every unknown error was taken for one that passes. Kafka deletes a topic's offsets with it.

**Fix.** The consumer watches its topics' ids, and the group notes them in an offset of the dead letters' topic. A changed id is a loss, at every start. With `--skip-deleted` the consumer joins anew.

**Cost.** A request for metadata every two seconds, and the right to read the dead letters' topic.

**Test.** `TestEachLossStopsTheGroupUntilItIsSkippedOnce` in `internal/ops/consume`. Also `TestAnErrorThatWontPassEndsARunningConsumer`.

## Once the group has expired

That note went with the group's offsets, so after a week's stop a remade topic passed for a new one. The count was `ok` 2 for 3 events.

The cluster's map now has a copy, in `topics`, which counts when Kafka has no note. A consumer sends it beside its work. Release 0.4 keeps the member, so it doesn't wait for `upgrade finish`.

| option | why not |
| --- | --- |
| Keep the note only in the map | A consumer would need a control majority of 0.5 to start safely |
| Know a group by its name, or by Kafka's cluster id | Two regions' brokers often share the first, and copies of one setup the second. Each would stop the other's consumers |
| Take an existing topic of dead letters for a sign of an expired group | Operators make it beforehand where consumers may not |

**Cost.** One change of the map for each new group or topic, and up to 10 KB there. Whoever deletes both a topic and its group on purpose needs `--skip-deleted` once. An expired group that comes back with other `--brokers` counts as a new one.

**Test.** `consume.ARemadeTopicIsNoticedAfterItsGroupHasExpired`.
