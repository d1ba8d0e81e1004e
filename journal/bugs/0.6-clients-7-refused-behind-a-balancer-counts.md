# Behind nginx, a `refused` event was counted

**Found by** the test of clients and libraries, on real processes.

**How it showed.** One node was down, and a second hung after passing an event on. nginx sent the event to the third, which truthfully refused its own copy. One to three of about 170 such events counted.

**Cause.** Nothing told the last node that it might have a second send.

**Fix.** The samples add the header `May-Be-Repeated`, and a node then says `unknown` in place of `refused`. Neither balancer can add a header to only its second try: each sends the same bytes again. nginx could do so by an `error_page`, but not for streams, and we preferred one rule. Not retrying at all would turn a node's death into a 502.

**Cost.** Behind the samples no event is ever `refused`. A caller's answer to both outcomes is the same: send it again with its id. A 503 with an error in place of features still speaks only of the last node. So the samples put the header on replies too, and the libraries then take such an error for `unknown`.
A mistake from the second node is still raised, if the request turned invalid between the balancer's two tries. Calling it `unknown` would hide every true mistake.

**Tests.** `balancers.NoEventIsSaidToBeRefused`.
