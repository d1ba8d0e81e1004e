# An integer in a key took a rounded number

**Found by** following leads from a reading of 0.6.

**How it showed.** With `by: [account]` and `account: integer`, a caller sent `9007199254740992.0` for two accounts. The second one's first event read `ok` 2.

**Cause.** Only keys and labels were checked for signs of rounding. Integers could not be part of a key when that check was written.

**Fix.** An integer by which some feature tells keys or members apart has the same check, quoted or not. Other integers don't, since `1e6` is a sound amount.

**Cost.** An amount that is also in some `by` is now a bad value if it is written as `1.0E7`, and its features are flagged. The request path looks once more at an integer's digits, and does the rest only for a number that isn't plain.

**Test.** `intake.AnIntegerInAKeyMayNotLookRounded`.
