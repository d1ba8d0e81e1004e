# A slower consumer rewound the others' offsets

**Found by** the test of the last fixes to imports.

**How it showed.** Two members started together with `--skip-deleted` on a remade topic, and one listing of offsets came 2.5 s late. All events counted, but three partitions' offsets went back to 0 and stayed there. Once retention had taken those records, the next start exited 1.

**Cause.** [An earlier fix](0.4-pipes-13-second-consumer-keeps-former-offsets.md) had each member that read the former id reset every partition, even those whose owner had committed since.

**Fix.** A member lists the partitions' bounds before it reads the note, and resets another's partition only if the brokers kept an offset for it.

**That left a race.** With brokers that keep a deleted topic's offsets, a member that stalls between reading the note and its commit still rewound them, since Kafka has no conditional commit. No record is skipped. [An id in each offset](../kafka-offsets.md#an-id-in-each-offset) has made the reset needless.

**Tests.** `kafka.ASlowerMemberLeavesTheOthersOffsets`, and `kafka.KeptOffsetsNeedNoResetThatCouldRewindAnotherMembers`.
