# Lines that YAML joins made a filter that matches nothing (partly open)

**Found by** the test of files and Kafka.

**How it showed.** Five mistyped lists read `ok` 0. `!!not GB` and `&a ! GB` counted GB.

**Cause.** We looked only for plain dashes, a last line end and a single leading `!`.

**Fix.** Long dashes, inner line ends, unknown `!!` tags and a tag after an anchor are refused.

**Left.** A list that lacks a comma or its dashes looks like the label `in store` wrapped over two lines. Requiring quotes there would end the bug, but refuse sound files.

**Tests.** `featurefile.ALabelThatIsASlipNeedsQuotes` and `featurefile.KnownBugAListThatLacksACommaOrDashPassesForOneLabel`.
