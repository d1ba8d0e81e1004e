# A list's last cell ran on into the next list's header

**Found by** the test of Kafka, imports and exports.

**How it showed.** `erase --from` exited 0, and erased `a1.tokcard` in place of `a1.tok`.

**Cause.** A list of one column has no count of cells that would give the join away.

**Fix.** A last cell without quotes is refused if it ends in a field's name, or holds a byte order mark.

**Cost.** An identifier such as `giftcard` needs quotes.

**Test.** `TestAListThatWouldEraseOtherIdentifiersIsRefused`.
