# Joined erase lists still passed

**Found by** the test of the fixes to imports.

**How it showed.** The first list had no last line end. `erase` exited 0 and left its last card, if that had no event yet, needed `--as-number`, or ran into `fields.card`.

**Cause.** [The last fix](0.4-files-4-joined-erase-lists-still-pass.md) asked the cluster whether the other reading would erase anything. But an erasure also leaves a tombstone, which no preview shows, and we spelled the other reading wrongly in two ways.

**Fix.** The bytes can't settle it, so the user does. A line that ends in a field's name, above lines that could be that field's, needs quotes or `--one-header`. The preview and the comparison of lengths are deleted.

**Cost.** We had turned this down, since long lists of random tokens need the option if a key has a short name such as `bin`: 5 lines of 100,000 in one list. That stands, but three rounds of guesses each left a card unerased.
A token that ends in `ip` needs it only above an address or at a list's end. So a joined list of `ip` or `email` that has cells, but no valid one, still goes unnoticed.

**Test.** `velocity.AListThatWouldEraseOtherIdentifiersIsRefused`. `AValueMayEndInANameByChance` and `ACellThatEndsInANameNeedsOneHeader` now expect the option for lists that passed by a guess.
`velocity.KnownBugAJoinedListWithoutAValidCellHidesTheLastCard` shows what is still open.
