# A rollback test sometimes missed its bug

**Found** by CI: `growth.KnownBugAProxyOfTheLastReleaseSwapsValuesAfterARollback` once got the right values.

**Cause.** The test took for granted that adding `max` after the rollback issues as many maps as adding `min` did before it.
On a slow disk, a backfill issues further maps to tell of its progress. The cluster's map then passed the proxy's, so the proxy took it, and recovered.
With each sync 100 ms slower after the rollback, the map reached version 11 and not 9 in six runs of six. The test failed in one of them.

**Fix,** in the test. The first history has eight spare maps, and the second is brought to exactly the proxy's version. The test also waits until
every node has the last map, and until the proxy has really paused. A test's proxy is no longer killed after 90 s.

**Wrong guess.** Full cores alone changed no version in 30 runs.
