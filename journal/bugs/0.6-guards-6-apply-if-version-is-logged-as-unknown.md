# `features apply --if-version` is logged without its path

**Still open.** No fix was tried, since lost data and wrong answers came first.

**Found by** the test of guards, in release 0.6.

**How it showed.** The admin action was logged with `url="(unknown)?yes=true"`. Without `--if-version` it had the path of the features.

**Cause.** `routeOf` takes a path as known only if it equals its pattern, and this route's pattern ends in `{version}`.

**Left to try.** Log the pattern of such a route.

**Test.** `server.KnownBugAChangeOfFeaturesWithAVersionIsLoggedAsUnknown`, which is expected to fail.
