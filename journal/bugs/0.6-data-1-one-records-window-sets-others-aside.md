# One Kafka record's chosen window had the others set aside

**Found by** the test of imports and consumers, on 0.6.

**How it showed.** A hundred sound records of one card were followed by one whose `windows` named an undeclared feature. All 101 went to the dead letters with the last one's error, and the card read `ok` 0.
A sound record was also set aside if its window had a fixed `from` that lag had moved out of the feature.

**Cause.** A worker copied the decoder's event and its fields, but not its windows. The decoder reuses that slice, so a whole batch had the last record's.

**Fix.** The consumer drops a record's `windows`, as it did its `features`. Both only shape a reply, which nobody reads. Copying them would have kept the second failure.

**Cost.** None.

**Test.** `kafka.ARecordsChosenWindowsAffectNoRecord`.
