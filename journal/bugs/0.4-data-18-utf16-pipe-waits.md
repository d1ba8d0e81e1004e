# Piped UTF-16, or lines that end in CR, waited for the pipe's end

**Found by** the test of Kafka, imports and exports.

**How it showed.** Nothing counted until the pipe closed.

**Cause.** The raw bytes were cut after the last line feed. With CR there is none, and in UTF-16LE that is half a character.

**Fix.** The cut takes the line end's second byte, and goes by CR until a line feed has come.

**Cost.** None.

**Test.** `TestPipedRowsOfOtherKindsOfTextLoadAsTheyCome`.
