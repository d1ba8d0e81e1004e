# Quiet clients with short deadlines never leave a cut-off zone

**Found** by the test of this round's fixes to relays. **Open.** With nine nodes and the clients' own zone cut from the others, none of 4,455 calls with a deadline of 50 ms succeeded. With 1 s all events were stored, but only 45 of 910 reads in bursts were answered. On 0.4 every call fails.

**Cause**, by reading. The link to another zone is last in `choose`, so it takes three hedges to reach. The first two use up the allowance, and without a whole answer no node is ever avoided.

**To try.** Have `choose` prefer a zone that the call hasn't tried.
