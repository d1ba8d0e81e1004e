# K30 and K43 to K45: slow recovery from faults under load

**Found** in the list of known bugs, K43 to K45 on the earlier engine. **None showed when tried again**, after [the first fixes for overload](stress-2-K20-overload-feeds-itself.md).

These were real processes on four shared cores, one run each. A cut dropped all packets that one node sent. A reboot was a kill and the loss of the witness, so no unsynced page was lost. No answer was wrong.

| bug | what was done | what was seen |
| --- | --- | --- |
| K43 | A one-way cut, a pause and a kill of 7 s each, 10 s apart. One shard at 8,000 and 25,000 a second, and 8 shards at 4,000 | None of 2.1 million answers was flagged. The node was ready again under load within 3.2 s, but for 6.3 s after the kill at 25,000 |
| K44 | A drain on four nodes, and 0.3 or 2 s later a cut of 5 s of another, at 5,000 a second | None of 215,000 was flagged |
| K45 | All nodes rebooted, and then again with one 7 s behind. Three nodes with 1 and 8 shards, and nine with 3, at 3,000 to 8,000 a second | All were ready within 2.3 s of starting, and all answers were `ok` within 3 s |
| K30 | 150,000 a second for 40 s, on three nodes with 2 GiB | No second that was sampled served under 32,000, and a second caller's 2,000 were all `ok`. Five minutes at the peak on eighteen cores weren't tried |

With 128 MiB, overload did bring the `ok` share down to nothing, as in K30. [K46](K46-lasting-overload.md) has that cause.
