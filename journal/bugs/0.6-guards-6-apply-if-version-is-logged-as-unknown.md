# `features apply --if-version` was logged without its path

**Found by** the test of guards, in release 0.6.

**How it showed.** The admin action was logged with `url="(unknown)?yes=true"`. Without `--if-version` it had the path of the features.

**Cause.** `routeOf` took a path as known only if it equalled its pattern, and this route's pattern ends in `{version}`.

**Fix.** Any route with a variable part is logged by its pattern. The part itself stays out, since a caller may have put an identifier there.

**Test.** `server.AnActionWhosePathHasAVariablePartIsLoggedByItsRoute`.
