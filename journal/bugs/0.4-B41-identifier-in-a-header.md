# B41: a message repeated an identifier that stood in the header

**Found** in the list of known bugs. One form is fixed.

**How it showed.** A header without a line end, put in front of rows, runs on into the first. The refusal then named `tok_visa` as an undeclared column. Card numbers, addresses and tokens with over four digits were hidden already.

**Fix.** If an undeclared name has as many digits as a time, the message gives the columns' numbers and none of their names. `importer.NoMessageRepeatsARowThatItsHeaderRunsInto` failed before.

**Cost.** A real header with such a name gets numbers too.

**Left.** An identifier that looks like a word, and is used as a column's or a JSON member's name, is repeated. Nothing tells `tok_visa` there from a mistyped field, which the message has to name, as the reply to a live event does.
Messages now [give the column's number](../joined-files.md#names-in-messages). `importer.AnUndeclaredNameReachesNoMessageOrFile` tests that.
