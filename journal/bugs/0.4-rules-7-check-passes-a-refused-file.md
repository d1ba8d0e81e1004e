# rules-7: `features check` passed a file that `apply` refused

**Found by** the test of counting rules, on real processes.

**How it showed.** 210 calendar features were "valid", and the cluster refused them with advice about lists that the file didn't have.

**Cause.** Only a change of features had the limit on stored definitions.

**Fix.** `check` applies it too. The message names calendars, and the manual's table has the limit. A node still starts with a larger file, or a cluster that was founded with one couldn't restart. A change also holds the features that it replaces, so `apply` may still refuse a file near the limit.

**Cost.** None.

**Test.** `velocity.CheckRefusesDefinitionsThatAreTooLargeToApply` failed before the fix.

**At founding.** A cluster could still be founded with such a file, and then refused every change that kept it so large. `velocity init` now applies the limit. A founded cluster isn't asked again, so one that 0.4 founded starts as before.
`admin.AClusterIsNotFoundedWithDefinitionsThatItCouldNotChange` failed before that. It replaces a test in the simulator, which founds clusters without `init`'s checks.
