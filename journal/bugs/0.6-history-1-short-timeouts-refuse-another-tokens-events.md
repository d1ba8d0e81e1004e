# One token's short timeouts got another token's events refused

**Found by** the check of recorded histories, and again by the test of the clients (clients-10). One token made 300 reads a second with a timeout of 4 ms, on a cluster whose answers were uneven. Three quarters of another token's events were refused, on nodes that were nearly idle.

**Cause.** A coordinator kept one shortest timeout for all tokens, and every window went by it in three ways. It capped what the window took for a usual answer, so uneven answers passed for a queue. It set how many places the window needed. And it set the queue that the window aimed for.

| option | verdict |
| --- | --- |
| Give each token only its own timeouts | Not built. A flood with timeouts of a second would aim for a queue of tens of milliseconds, and make every scorer's call late. `admission.AFloodGivesWayToTheUsualCalls` forbids that |
| **Its own for what is usual and for the places that it needs, and everybody's for the queue** | Chosen. A token is then held back only once its own calls have had to wait for a whole period, and its window settles where it makes no queue |

**Result.** The script lost 75% of the events on 0.6, and none with the fix. The script of clients-10 showed nothing on either build on our machine, since it needs slower syncs.
In the model, 500 random scenes had no call refused. They had neighbours of 1 to 8 ms, stalls, and callers that had just begun. Of the 24 that the test keeps, four failed before.

**Cost.** Each call is noted in two small tables instead of one.

**Test.** `admission.AnotherCallersTimeoutsGetNoCallRefused`.
