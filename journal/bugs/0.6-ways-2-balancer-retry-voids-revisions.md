# A balancer's retry gave an event a second stamp, and its revisions had no effect

**Found by** the test of the ways in, on real processes.

**How it showed.** A node died after storing a payment without a time. nginx sent it to another, whose reply had a later stamp. A capture with that time was outranked, and the spend stayed `ok` 100.

**Cause.** The earliest time won before any revision's number.

**Fix.** None of its own. [A revision's number now decides the value](../../docs/counting.md#which-revision-counts), whatever its time. With that, every capture counted when the scene was run again.

**Cost.** None.

**Tests.** The tests of that rule. We added none with a balancer.
