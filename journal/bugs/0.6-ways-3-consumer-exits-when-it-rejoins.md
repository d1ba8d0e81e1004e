# A consumer exited if the cluster came back before Kafka

**Found by** the test of the ways in, on 0.6.

**How it showed.** After a power cut of the nodes and the broker, the consumer exited 1 with "no broker answered", and the counts stayed `ok` and low.

**Cause.** A break ends a membership, and the next one repeated the checks of a first start, which give the brokers 10 s. It also dialled only `--brokers`, which may have been replaced since.

**Fix.** A consumer that has joined once waits for the brokers, and also dials those that it has reached. It still exits if they refuse it, or if a topic is missing three times in a row.

**Cost.** None.

**Tests.** `kafka.NoRecordIsSteppedOverWithoutAWord`, which cuts the brokers off at a break, and `kafka.GoingBackAsksAboutAllPartitionsAtOnceAndNeedsNoSeed`.
