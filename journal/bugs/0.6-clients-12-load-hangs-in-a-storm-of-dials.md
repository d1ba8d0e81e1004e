# Starved clients dialled for ever, and `velocity load` never exited

**Found by** a run on separate machines, and repeated by the test of clients and libraries, on real processes.

**How it showed.** With 2,000 TLS clients on a core and a restart of the nodes, the load wrote its report and still ran 75 s later.

**Cause.** A link began another dial every 500 ms, and paused for 100 ms at most. Once the core was full, all handshakes ran out of time together and began again.

**Fix.** A client's link has one dial at a time, and its pauses grow to about 400 ms. A process has 16 dials at a time to an address, so that handshakes end one after another. A search that a node has answered isn't repeated for 5 s. Links between nodes keep their overlapping dials, since they are few.

With 3,000 TLS clients in one process, all were served again 12 s after three nodes were restarted, and 21 to 30 s after nine were. Clients and nodes shared four cores of a very busy machine. The clients ended with as many sockets as before.

Later the 3,000 clients ran in 30 processes on eight cores, and each of three nodes had one core. In three runs, the last call failed about 7, 6 and 9 s after the nodes were started. No call was served for the first 3 to 4 s. The clients again ended with as many sockets as before.

**Cost.** After a cut that drops packets, a client waits for the kernel to repeat its SYN. That takes up to 2 s, where it took half a second.

**Tests.** `link.AClientsLinkHasOneDialAtATimeAndBacksOff` and `link.DialsThatHangHoldUpOnlyThoseToTheirAddress`.
