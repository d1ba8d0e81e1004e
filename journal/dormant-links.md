# Keeping a client's link through a pause

**Problem.** With 1,000 TLS callers, the second in which a paused node resumed had a p99 of 97 ms. After 5 s of silence every client had closed its link and dialled again.
A paused node's machine takes those connections, so all the handshakes ended together when it resumed. A trial that only moved the limit to 15 s gave 2 to 5 ms.

A client can't tell a paused node from a dead one behind a proxy, since both acknowledge packets. It needn't: in neither case does a dial gain anything until some process takes it.

| option | outcome |
| --- | --- |
| A longer limit | It only moves the storm to longer pauses, and a dead node behind a proxy is found later |
| Keep the link up for as long as packets are acknowledged | Not built. A proxy's dead node would never be left. A busy client sends a silent node 20 frames a second, and a relay whose nodes are all silent sends them every call, so stale frames would pile up |
| Keep the old connection, and dial beside it | Not built. The handshakes still wait in the node's queue, and race the old connection when it resumes |
| Close the link once its owner has sent it some more bytes | Not built. Busy clients would still dial, and a very quiet one would wait long before it tried a fourth node |
| **Tell the owner that the link is down, keep the connection, and knock** | Chosen |

The owner hears at the same moment as before, so it sends no more than before, and tries other nodes as before. A **knock** is a connection that says nothing and ends its half.
Every release closes such a connection without a word in its log, so no protocol changes. The old connection is closed if a knock is answered and it stays silent for another second, or if its packets are lost.

**What had to hold.** Replies to old frames can now come after the owner was told that they were lost. Frames and relayed calls are numbered for the client's life, so those find nothing, or the frame that they answer.
`sim.RuleAnAnswerFromBeforeAPauseEndsNoLaterCall` shows that.

A resumed node owes nothing on a link that was quiet, and might have said nothing for 5 s. So the client sends two keep-alives in one write as it falls dormant. Nodes have always taken that for a frame.

**What it costs.**

- A dead node behind a proxy that acknowledges for it is dialled again a second later than before. Its calls leave it just as soon.
- A proxy that closes a half-closed connection by itself, as nginx does by default, answers every knock. Clients behind it dial after 6 s, as they did after 5.
- Each client knocks for itself every 4 s. Sharing knocks within a process would only have flattered the benchmark, whose callers share a few.
- Nodes still close their links to each other, which are few.

**Measured.** With real processes, 1,000 TLS callers and a pause of 20 s, all 1,000 connections to the paused node were still the same afterwards, and none was before this change. No answer was wrong. The cores were overloaded, so only 72% and 80% were `ok`, and those runs say nothing of latency.

**The aim of 5 ms isn't shown.** One run at the peak, with a pause of 7 s, had a p99 of 29 ms in the second of the return. But its host withheld half a core, and a second before the fault had 49.
The generator's handshakes weren't moved, since a pause no longer causes any. A restart still does, and wasn't timed.
