# Joined erase lists still passed

**Found by** the test of the fixes to imports.

**How it showed.** The first list had no last line end. `erase` exited 0 and left its last card, if that had no event yet, needed `--as-number`, or ran into `fields.card`.

**Cause.** [The last fix](0.4-files-4-joined-erase-lists-still-pass.md) asked the cluster whether the other reading would erase anything. But an erasure also leaves a tombstone, which no preview shows, and we spelled the other reading wrongly in two ways.

**Fix.** The bytes can't settle it, so the user does. A line that ends in a field's name needs quotes or `--one-header`. The preview and the comparison of lengths are deleted.

**Cost.** We had turned this down, since long lists of random tokens need the option if a key has a short name such as `bin`: 5 lines of 100,000 in one list. That stands, but three rounds of guesses each left a card unerased.
A token that ends in `ip` needs it only above an address or at a list's end. `email` had a like exception, which hid a joined list without a valid cell, and is gone.

**Two bugs stay, and no reader can be without both.** The lines `card`, `tok_2ip` and `unknown` are two cards, or the card `tok_2` and a joined list with a bad address. Likewise `giftcard`. So a reader refuses a sound list, or passes a joined one.
We refuse, but for `ip` without an address below. We tried refusing that too, on sound lists of random tokens with the reference features, and took it back:

| tokens in a list | lists of 100 that are refused | and without the exception |
| --- | --- | --- |
| 100 | 0 | 8 |
| 1,000 | 0 | 72 |
| 10,000 | 1 | 100 |

Every such job would pass `--one-header`, and lose the check for ordinary joins too.

**Test.** `velocity.AListThatWouldEraseOtherIdentifiersIsRefused`. `AValueMayEndInANameByChance` and `ACellThatEndsInANameNeedsOneHeader` now expect the option for lists that passed by a guess.
A separate check found both as strict on joined lists, but for one case, which is back. On sound lists they ask less, and that bug's expected failure had been dropped.
We later [deleted this guess](../joined-files.md), since it refused sound lists.
