# The handshake's fuzz target failed as soon as it was fuzzed

**Found by** the review of 0.6's tests.

**Cause.** The target named a version that is no longer spoken. CI ran only its seeds.

**Fix.** It is up to date, and `.ci/fuzz` now [gives it 2,000 inputs](../loosened-tests.md#fuzzing).

**Test.** `link.FuzzAccept`.
