# A consumer waited for records that Kafka had lost

**Found by** the seeded test of consumers, in one seed of 6,000. By its code, release 0.6 has it too.

**How it showed.** The consumer logged every 2 s that it was waiting for Kafka to show whether some records were aborted or deleted. It consumed nothing meanwhile, from any partition.

**Cause.** It was reading a hole again when the partition lost its end. It waited for the record after the hole, which came only once the partition had grown as far again.

**Fix.** Each time that wait runs out, the consumer asks where the partition ends. If that is before the record, it reports the lost end.

**Cost.** One request every 2 s, while such a reading stalls.

**Test.** `kafka.AnAbortedTransactionHoldsNothingUp`, in which "its partition loses its end".
