# A library told its caller to retry with a wrong time

**Found by** the test of the clients, on 0.6.

**How it showed.** The clock of a scorer and its proxy was ten minutes behind. One call was refused for that, and the next timed out and had the wrong stamp in `reply.time`. Its retry was stored ten minutes early.

**Cause.** A stamp was withheld only if a reply to that very call had doubted it.

**Fix.** A client remembers the difference between its two clocks from when a server last agreed with them. It forgets that when a server doubts a stamp, and hands out only stamps that fit it. So a step withholds the time even if nothing answers.
A server also refuses a stamp that was long on its way. If that reply was slow and its `as_of` fits our clock, it counts as a timeout, and the time is kept.

**Cost.** After a step, failed events have no time until one is stored. A machine that was frozen and has had no answer since still hands out its stamp: nothing on it can tell.

**Test.** `clients.EveryLibraryPassesTheSharedCases`, in the case "A stamp is handed out only while the clock is trusted".
