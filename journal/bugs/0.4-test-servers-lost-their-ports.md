# A test's server could lose its port

**Found by** a run of CI on a busy machine, in which MinIO never listened on its port.

**Cause.** We infer it, since the test had dropped MinIO's output. It asked the kernel for a free port, closed it, and passed it on. In the seconds until MinIO started, any other socket could be given that port.

**Fix.** It now reserves a port below the kernel's range, as test clusters do, and keeps the output. The fault test's proxy and the benchmark's Redis had the same race.

**Test.** None stages the race.
