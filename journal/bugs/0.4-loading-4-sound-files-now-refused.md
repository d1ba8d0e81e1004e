# Stricter checks refused four sound inputs

**Found** by the test of this round's fixes to imports. Release 0.4 took each. All exit 1 and change nothing. **Fixed in part.**

| input | state |
| --- | --- |
| A backtest of an export, with a declared network that no feature reads | Fixed: only fields that are read are compared. `importer.AScanOfAnExportNeedsItsNetworks` |
| `backtest --ignore` of a network that a feature reads | Open. The message blames the export |
| A padded title with a date, above a header whose first column is the time | Open. It can't be told from an event without parsing its time. Remove the title |
| An erase list whose last cell happens to end in a field's name, as one random token in 30,000 does for `bin` | Open. The message asks for quotes. Heeding the name's case would make it rarer |
