# Two idle gRPC streams kept their token's large batches out

**Found by** the test that checks a record of callers' requests against the promises. 0.6 has it too.

**How it showed.** On idle nodes of 256 MiB with 100 features, one stream had sent a burst of reads, and another was merely open. Every batch of 500 events with that token then waited 5 s, and was refused.

**Cause.** A stream takes more memory for a burst, and gave it back only when it closed. With the second stream, the token held over a quarter of the memory for requests. A wide batch asks for another quarter, and a token may have only half.

**Fix.** A stream gives that memory back once its requests in flight need only half of its first credit. It waits until any replies that the caller hasn't made room for have left, since the credit pays for those too.
Waiting until no request is in flight would have let a stream that is never quite idle keep it.

**Cost.** A stream whose load swings takes the quota's lock again in each burst, once for every 16 requests.

**Test.** `grpcapi.AStreamGivesBackWhatABurstTook`.
