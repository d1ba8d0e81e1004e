# A joined list erased from the wrong field

**Found by** the test of callers.

**How it showed.** With a separator at each line's end, card 1001 was erased in place of account 1001.

**Cause.** A row was another header only if every cell was a name, which an empty one isn't.

**Fix.** Empty cells are passed over. Mixed line ends are refused too, and so is an email with a name, a link or another address around it.

**Cost.** None.

**Test.** `TestAListThatWouldEraseOtherIdentifiersIsRefused`.
