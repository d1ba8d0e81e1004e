# Balancers, and how long a node drains

**The problem.** A user followed the manual's rolling restart behind nginx, and over half of the calls got a 502. No test had a real balancer in it.

**The cause** wasn't the stop itself. nginx's free version doesn't probe. It leaves a node out for 10 s after one refused connection, and three nodes restarted in about 4 s, so it had none left. Separately, it doesn't pass a failed POST to another node, and it ends a gRPC stream at 1 MiB, which it takes for one request's body.

**What we tried.** Three nodes with TLS, nginx 1.22 and HAProxy 2.6, and six callers that each check every count. Each cell is one run, unless it says otherwise.

| set-up | rolling restart | a kill | a stream of 1.2 MB |
| --- | --- | --- | --- |
| nginx's defaults, `--drain-delay 0` | all six callers got a 502 | not run | not run |
| nginx's defaults, a delay of 5 s | passed | a 502 | reset |
| the sample for nginx, 5 s | passed 6 of 6 | passed 6 of 6 | passed |
| the sample for HAProxy, 0 | passed | not run | not run |
| the sample for HAProxy, 5 s | passed 6 of 6 | passed 6 of 6 | passed |

**Chosen.** The default delay is 5 s for nodes and proxies, as the unit and the chart had set it already, and we ship the two samples. `velocity dev` passes 0.

We didn't make the delay depend on whether something has been probing the node. nginx sends no probes, and it is the balancer that needed the delay.

**A wrong guess.** The first sample for nginx refused our own test's callers. nginx 1.22 offers TLS 1.3 neither to callers nor to nodes unless it is told to.
