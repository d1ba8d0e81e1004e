# With a scale, 3.000 loaded as three (user-1)

**Found by** an earlier tester. The rounded amounts and the names in `--scale` were leads in the list of known bugs.

**How it showed.** A German file with `19,99` and `3.000` was refused for its cents, and asked for `--scale amount=2`. With that it exited 0, and the sum was 2299 for 301999.

**Cause.** We took any scale as the user's word that a point is a decimal point. But our own message had asked for the scale, for another reason.

**Fix.** That exception is gone, so `3.000` needs `--thousands` as `3,000` does. With `--thousands`, a scale no longer skips the survey, which is what notices `19.99` beside `250.000`.

**Siblings.**

- The JSON string `"3.000"` did the same under a scale, and is rejected there. Without a scale a line is a request body, in which it is three.
- `1.2346E+11` loaded, since only six digits were taken for rounding, and a spreadsheet keeps as many as fit its column. An amount is now refused if its digits stop short of
  the units and it has a spreadsheet's `E+NN`, or a fraction and printf's `e+06` or more. `1e+06`, `1.299e+03` and `1.0E7` still load. The first could be printf's rounding too, but it is how R writes a million.
- `--scale` looked its name up as a column. After `--column amount=fee --column total=amount` it scaled the fee, and beside `--ignore amount` it refused the field.
  A name with two meanings is now refused, in `--as-text` and `--as-number` too. So are two scales for one field and two renames of one column, of which a random one won.

**Cost.** Amounts with three decimals need `--thousands ,`. An exact `1.5e+07` is refused. `--thousands` with `--scale` reads a text file twice.

**Tests.** `TestAnAmountThatCouldMeanTwoThingsIsRefusedWithAnyScale` and `TestOptionsReachTheColumnsThatTheyName` failed before. An older test expected `1.250` with a scale to load, and now has `1.2500`.
