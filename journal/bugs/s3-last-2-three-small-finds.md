# Three small finds: a join that spun, advice that couldn't help, and an outage without a name

| found by | how it showed | cause and fix | test, which failed before |
| --- | --- | --- | --- |
| us, by reading | A joining node asked one member over and over, with no pause, while that member's map lagged | `askToJoin` called itself. It now returns to the loop that pauses and takes the next `--join` address | `server.AJoiningNodeLeavesAMemberWhoseMapLags` |
| us, by reading | An erasure whose second tombstone passed the limit of 8,000 said "repeat it" | Every failure of that step had one message. A refusal now says which events keep the identifiers. A search that keeps failing was silent, and is logged | `admin.AnErasureThatHasNoRoomForItsSecondTombstoneSaysWhatIsLeft` |
| a tester, on real processes | With most nodes nearly full, nothing was replaced, and `status` didn't say why | The controller counts such nodes as silent, and `status` counted them as up | `admin.StatusNamesAnOutageOfNodesThatAreUpButCannotStore` |

We first meant to have `status` call such nodes away for every purpose. `node replace` goes by the same view, and would then have refused a second full node while the first one's seat changed hands.
