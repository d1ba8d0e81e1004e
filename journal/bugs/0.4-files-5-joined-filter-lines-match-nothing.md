# Lines that YAML joins made a filter that matches nothing

**Found by** the test of files and Kafka.

**How it showed.** Five mistyped lists read `ok` 0. `!!not GB` and `&a ! GB` counted GB.

**Cause.** We looked only for plain dashes, a last line end and a single leading `!`.

**Fix.** A value without quotes must stand on one line. Unknown `!!` tags and a tag after an anchor are refused too.
We first added patterns for more kinds of dashes, to spare a label such as `in store` that is wrapped over two lines. But a list that lacks a comma looks just like that, so the one rule replaced them.

**Cost.** A wrapped label needs quotes. `[GB FR]` on one line is still the label `GB FR`, as `[in store]` is one.

**Test.** `featurefile.ALabelThatIsASlipNeedsQuotes`.
