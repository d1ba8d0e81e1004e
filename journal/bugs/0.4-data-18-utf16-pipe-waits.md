# Piped UTF-16, or lines that end in CR, waited for the pipe's end

**Found by** the test of Kafka, imports and exports.

**How it showed.** Nothing counted until the pipe closed.

**Cause.** The raw bytes were cut after the last line feed. With CR there is none, and in UTF-16LE that is half a character.

**Fix.** The cut takes the line end's second byte, and goes by CR until a line feed has come.

**Cost.** None.

**Test.** `TestPipedRowsOfOtherKindsOfTextLoadAsTheyCome`.

**A second fix.** The cut still went by single bytes. In UTF-16, a letter such as 上 has a line feed's, so a line was cut short and held up the rows before it. With CR line ends, no later row loaded at all.
The cut now goes by whole characters of the text's encoding. A first JSON line that ended in CR also waited for the second, in any encoding. Seven of the test's twelve cases waited before this.
