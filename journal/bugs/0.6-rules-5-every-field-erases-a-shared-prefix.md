# `erase --every-field` took a prefix or a domain from everybody's events

**Found by** the test of the new rules. Ten people paid with cards that begin `411111`. After `erase account=411111 --every-field`, the count on that prefix was `ok` 0, and the ten events had lost the field for good.

**Cause.** That command made a tombstone without a field's name, which takes a hash from every identifier of an event. A prefix and a domain hash just as a key with that text does.

| option | verdict |
| --- | --- |
| Have stored tombstones pass over derived fields | No. A key's hash includes the time of its last erasure, so events that were counted on such a prefix since would be under a key that nobody reads any more. Replicas of two releases would also differ |
| Hash derived values apart from keys | No. Fields that exist already keep their hashes, and so the bug |
| One named tombstone for each field that callers send | It needs no new format. But a field that is declared later, or that another cluster has, would not lose the value. That is a weaker promise |
| **A third kind of mark, for every field but the derived ones** | Chosen, beside the named ones. By itself it [escaped programs of 0.6](0.6-upgrade-1-old-proxy-brings-an-erased-card-back.md) |

**Fix.** The new mark is the old one with 1 added to its high bits. The tombstones' filter goes by the low bits, so a request that has no erased identifier does no more look-ups than before.

**Cost.** A search by key, and a read during a correction, try three hashes for a tombstone instead of two. The bound on those hashes grew by half, so that values are flagged no sooner. One value takes a tombstone for each identifier field, and one more.

**What stays.** A tombstone of an earlier release keeps its meaning, and what it took can't be brought back. The changelog tells users what to check.

**Tests.** `main.AnErasureFromEveryFieldSparesPrefixesAndDomains`, before and after the upgrade, and `event.ATombstoneForTheSentFieldsSparesTheDerivedOnes`.
