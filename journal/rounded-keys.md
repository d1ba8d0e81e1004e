# Keys that a JSON writer has rounded

**Problem.** Lua's cjson writes 14 digits, so it sends the accounts 4000123456789011 and 4000123456789029 both as `4.000123456789e+15`. The second account's first login read `ok` 2, and a read of either by its digits `ok` 0.

We had assumed that a whole number below 2^53 is exact, since a double holds it. But the writer can round too. Import already refused the same text in CSV.

**Decision.** A key or label is a bad value if it is a JSON number whose exponent stands in for unwritten digits. The rule is in `intake`, which nodes, the proxy, import, Kafka, erase and the backtest all go through.

| option | outcome |
| --- | --- |
| Refuse every exponent | Not built: Java writes an exact double as `4.111111111111111E15`, and those keys are right today |
| Refuse only from 15 digits on | Not built: `%g` keeps six digits, so `1.23457e+06` is rounded too |
| **Refuse where digits are unwritten** | Chosen. It needs no threshold |
| Also refuse strings of that shape | Not built: a key is taken as sent, gRPC has only strings, and keys that are stored so could no longer be erased |

**Cost.** A caller that holds keys as doubles, and writes them as Java does, now has those of eight digits or more flagged if they end in 0. `1.234567E7` can't be told from a rounded 12345671.

**What can't be seen.** A number that was rounded and then written with all its digits. Amounts are taken as written, since `1.0E7` is a usual way to write one, and rounding them joins no two keys.

**Test.** `velocity.ARoundedNumberIsNoKeyOnAnyWayIn`.
