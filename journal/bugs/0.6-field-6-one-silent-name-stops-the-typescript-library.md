# One silent name cost the TypeScript library its other address

**Found by** the trial as a fraud team, on 0.6.

**How it showed.** With no DNS answers for the first address, 0 of 75 events were stored through the second once that needed new connections.

**Cause.** Each dial made a look-up, and closing a socket doesn't cancel one. They piled up before Node's two threads for slow work.

**Fix.** Each address has one look-up at a time, in all three libraries. A dial waits 250 ms for it, and then uses the last records. Python's look-ups have their own thread, since uvloop has Node's queue.

**Cost.** Two silent names still hold both of Node's threads, which delays the program's own look-ups.

**Test.** `clients.EveryLibraryPassesTheSharedCases`, in the case "A name that gets no answer keeps its records, and has one look-up at a time".
