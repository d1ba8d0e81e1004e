# After a fork, Python's asyncio client gave one worker another's reply

**Found by** the test of the clients, on 0.6.

**How it showed.** Two workers were forked after `connect`. One paid 1,000,000 and got `stored` with `Ok(2000000)`, which was the other's card.

**Cause.** Only the blocking client compared the process id. The children wrote to one inherited socket, and whichever read first took the reply.

**Fix.** Both clients make that check in one place, and a call in a child raises an error. So does a call from another event loop.
The check alone would have left the parent open to harm: a child that runs the inherited loop reads the parent's replies, and one that closes a socket takes it out of the epoll set that both share.
So at a fork the child puts an unconnected socket over each of the client's descriptors, and `close` does nothing there.

**Cost.** One `getpid` for each call of the asyncio client.

**Test.** `clients.EveryLibraryPassesTheSharedCases`, in the case "A forked child gets an error, and leaves its parent's connections alone".
