# After a break, a consumer of many partitions stalled

**Found by** reading 0.6, and shown by the test of the ways in.

**How it showed.** With 2,000 partitions, new records counted 23 to 28 s after a power cut, and not 5. With 3,000 it took 68 s.

**Cause.** For each partition that went back, the consumer listed the offsets of the whole topic.

**Fix.** It lists a topic once, and asks about all its partitions' epochs in one request.

**Cost.** None.

**Test.** `kafka.GoingBackAsksAboutAllPartitionsAtOnceAndNeedsNoSeed`.
