# Stricter checks refused four sound inputs

**Found** by the test of 0.5's fixes to imports. Release 0.4 took each. All exited 1 and changed nothing.

| input | cause | fix |
| --- | --- | --- |
| A backtest of an export, with a declared network that no feature reads | Every field was compared with the export's note | Only fields that are read are. Our first fix still reported each row as `incomplete` |
| `backtest --ignore` of a network | An ignored field has no name to be loaded under, so the source seemed to lack it | It counts as unread |
| A padded title with a date, above a header whose first column is the time | Six digits in that cell made it an event | An event also fills as many cells as it needs columns. We had believed that this took parsing the time, but that would drop an event whose time is only bad |
| An erase list with a random token that ends in a field's name, as one in 30,000 does for `bin` | Any such cell was taken for [a join](0.4-data-7-erase-list-run-on-header.md) | It passes if the cell above and 20 in all are as long, and none is as short as it would be without the name |

The last check also refused `ann@example.net` beside a field `net`, and `roland` beside a label `land`. Only the name of a field that a list can have counts now, and not as the end of a domain.
A short name in random case, such as `BiN`, passes too. That alone would make the refusal under three times rarer, and not at all for tokens in small letters.

`giftcard` was still refused in a short list. [A look-up in the cluster](0.4-files-4-joined-erase-lists-still-pass.md) has since replaced these guesses.

**Tests.** `importer.AScanOfAnExportNeedsItsNetworks`, `importer.APaddedTitleMayHaveADate` and `velocity.AValueMayEndInANameByChance`.
