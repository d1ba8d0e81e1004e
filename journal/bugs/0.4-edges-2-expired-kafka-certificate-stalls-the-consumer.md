# A consumer whose certificate had expired stayed up, and stored nothing

**Found by** the test of files and settings as people type them.

**How it showed.** It only warned, for all the 90 s watched. The files had been renewed, so a restart would have mended it.

**Cause.** Only Kafka's own error codes counted as refusals. A TLS alert passed for a fault of the network.

**Fix.** A certificate that either side refuses ends the consumer with exit status 1. Other alerts may pass, and are still retried. We didn't read the files anew for each connection, which would leave the stall for a certificate that nobody has renewed.

**Cost.** One broker with a bad certificate stops a consumer that calls it.

**Test.** `consume.AConsumerEndsOnceItsCertificateIsRefused`.
