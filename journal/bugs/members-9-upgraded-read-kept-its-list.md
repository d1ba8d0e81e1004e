# A read that crossed a change of features kept its old list (members-9)

**Found by** an earlier tester. A read without `features`, through a node that had missed a change, lacked a new feature and gave `missing_field` for one that it had never named.

**Cause.** When a call started again under later definitions, the features of its first plan were taken as if the caller had named them.

**Fix.** The request remembers whether it named any. It costs nothing.

**Left as it is.** A read for which the old definitions have no feature at all asks no replica, so it returns none, even if later definitions have some.

**Test.** `intake.AnUpgradedRequestIsWhatTheNewDefinitionsWouldMake` has a read of all features, which failed before.
