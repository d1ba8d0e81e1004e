# An erasure of nothing reported success

**Found by** the test of operators' tools.

**How it showed.** `erase --from "" --yes --wait` exited 0 with "gone from every disk".

**Cause.** With nothing named, the command reports earlier erasures, even if it was confirmed.

**Fix.** With `--yes` or `--every-field` it fails.

**Cost.** None.

**Test.** `TestAConfirmedErasureOfNothingFails`.
