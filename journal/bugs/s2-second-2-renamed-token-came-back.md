# s2-second-2: a token that had been renamed came back after its revocation

**Found by** a tester of the fix for s1-clients-2, who renamed a caller, deleted its line, and put the first `tokens` back. The token stored events again.

**Cause.** The history kept only a token's last name, and took any other for a deliberate edit.

**Fix.** It keeps every name. Only one that the token has never had ends a revocation. A node still can't know a name that came and went while it was down.

## A copy in progress revoked callers

The same tester's lead, which showed on a real node. `tokens` was written over itself ten times, unchanged, with a pause of 0.7 s after its second line. The admin then got 401 for good. Without the pause it didn't.

**Cause.** One reading of a file that ends at a line's end counted as a revocation of the rest, and revocations had just become lasting.

**Fix.** A file that lacks a token takes effect only once two readings in a row list the same tokens. The reading at a node's start counts as one. Nodes read every second, so a revocation still takes at most 2 s.
Refusing at once and only remembering later was rejected: a token that had been seen to get 401 could then come back.

**Cost.** A revocation takes 1 to 2 s, where it took 0 to 2 s, and waits for as long as the list of tokens changes every second.

**What stays.** A copy that stalls exactly between two lines for two readings looks just like the deletion of the last lines, and revokes them. So do two copies that are each caught at the same line:
the script's first form, which began a copy every 1.3 s, still showed that after the fix. With a copy every 2.3 s, it fails before the fix and passes after it.
`security.KnownBugACopyThatStallsBetweenItsLinesRevokesTheRest` shows it. The mistake refuses callers, and lets nobody in. These ways out were weighed and not built, since each can let a revoked token in:

| option | why not |
| --- | --- |
| A last line that marks the file as whole | An editor that deletes it with the last token would revoke nothing |
| Not remembering a deletion of the last lines | The newest token, which is last, would return with any older copy |
| Not remembering while a lease shows that the file is open for writing | Only its owner may ask, and a network file system may refuse every lease, which would end all remembering |

**Tests.** `security.NoNameThatARevokedTokenHasHadBringsItBack` and `security.ACopyThatIsReadBetweenItsLinesRevokesNothing` failed before. Two older tests of that package now read the file once more before they expect a revocation.
