# K71: the links' watch closed healthy connections on starved cores

**Found** in the list of known bugs. Most link tests had been changed to run without the watch.

**How it showed.** With the watch back, on one core beside twelve busy processes, `link.ALoopEchoesFramesOfEverySizeInOrder` lost its TLS connection in one of three runs.

**Cause.** An end closed a connection once a frame had gone unanswered for 1.2 s. That took either process's lateness for a dead network, and lost the frames on their way.

**Fix.** The kernel can tell the two apart. The connection is closed after 1.2 s only if the other machine's TCP acknowledges nothing either, and otherwise after 5 s.
A coordinator has its own rule for a silent node, of 750 ms, so it doesn't wait for this.

**Not taken.** Sealing large frames in steps, and looking for unread bytes before giving up, would each have covered one way of being late.

**Cost.** A link to a paused process, or one that has died beyond a proxy, lasts 5 s in place of 1.2. A process that gets no turn for 5 s still loses its links. Other systems than Linux keep the old rule.

**Tests.** `link.AnEndThatIsSlowToAnswerKeepsItsConnection` failed before. `link.AConnectionWhosePacketsAreLostIsGivenUpSooner` drops a socket's packets with a filter.
All link tests run with the watch again, and passed six times of six beside the twelve busy processes. That first showed a race in their helper, which could close a connection before the loop had it.
