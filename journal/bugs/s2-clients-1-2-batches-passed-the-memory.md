# s2-clients-1, s2-clients-2: batches took a node to three times `--memory`

**Found by** a tester on real processes. Both are what [K23](K23-K39-callers-memory.md) left.

| on a node of 512 MiB | cause | peak before | now, in one run |
| --- | --- | --- | --- |
| 3,000 connections sent batches of 16 KiB | A body of up to 16 KiB wasn't charged, though its events take thirty times that | 1,615 MiB | 357 |
| 16 callers sent full batches with 300 features | An event was charged 3 KiB whatever the features | 1,290 MiB | 295 (364 with 500 features) |

**Fix.** An event is charged for each of the cluster's features, over gRPC too. A small batch is charged once its events are counted, and waits for that memory for a part of its timeout.
A batch can now need more than a token's whole share, so it counts as a quarter of the buffers, and a token gets one such at a time. A reply's slices are sized at once.

**What went wrong first.** Counting such a batch as a quarter let four run at once, and the peak was 592 MiB. Sizing the slices didn't help: 631.
With one at a time, 14 of 240 batches got 503 after 5 s, since newcomers overtook those that waited. A token's requests now wait in order, and none of 222 did.

**Cost.** A small batch of more than about a dozen events takes the quota's lock twice. Under overload it can get 503 `overloaded` as a whole, where it got 207 with refused events.
With hundreds of features and little memory, a token's full batches run one after another.

**Tests.** `httpapi.ASmallBatchStartsOnlyWithMemoryForItsEvents` and `server.BatchesAreChargedForTheirFeatures` fail without their charges. Nothing measures the gRPC side.
