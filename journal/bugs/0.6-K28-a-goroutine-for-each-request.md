# A Go program with a goroutine for each request collapses past its capacity (open)

**Found** in the list of known bugs, from [the work on blocking calls](../blocking-calls.md).

**How it shows.** Offered 150,000 calls a second on six cores, such a program had 10% of its answers `ok`.

**Cause.** The program itself has run out of CPU, and its collections of garbage delay its calls.

**Not fixed.**

**Test.** Only the benchmark's case `ordinary`.
