# An expired certificate still stalled the consumer

**Found by** the test of files and Kafka.

**How it showed.** After a bad record or an aborted transaction, it stayed up and counted 38 or 5 of 105 events.

**Cause.** Each needs a new connection. Kafka's client redialled without returning an error, and our checks used the old ones.

**Fix.** A hook sees every attempt to connect, and ends the consumer on a refused certificate. A distrusted seed passes while another may do.

**Cost.** It exits 1 after an aborted transaction, where 0.4 went on over its old connections.

**Tests.** The two that begin with `consume.AConsumerEndsIfOnly`.
