# The libraries' dials, and Python's thread

## The problem

Seven bugs of 0.6 were in how the libraries dial, and in what Python's thread shares with its caller. Their files in `bugs/` begin with `0.6-clients` and `0.6-field`. This page has the choices that they share.

## One dial at a time, but only in trouble

An endpoint used to open as many connections at once as calls were waiting. In the test, 30 calls made 26 to 30 dials at once, just when the server had stalled. We first made it one, which makes "the next record" and "back off" simple to state.
The price was that a burst got its connections one after another. We didn't time that, and it [failed most of a burst](bugs/0.6-callers-6-bursts-outrun-a-librarys-dials.md).

So an endpoint dials for all waiting calls again, unless its last dial failed or took over a second, or a reply has become late since the last one came.
Dials that overlap count as one failure. Otherwise twenty dials to one dead record would use up the turns of the name's other records.

- **Each record as an endpoint of its own** would let a hedge hide a paused node behind a name. We didn't build it, since it multiplies the spare connections. Such a node costs its callers five seconds, unless they have a second address.
- **Giving a whole dial one second** before the next record was our first plan. But `localhost` often has one record that refuses, and a cold JVM can need that second for TLS. So the second covers only the TCP handshake.
- **Dialling old records without waiting** for the look-up would send a client to the old region for five more minutes after a change of DNS. A dial waits 250 ms for it.
- **Closing each connection after five idle seconds** would close and reopen the spare ones for ever. So an endpoint noted the fewest that were idle in five seconds, and closed that many less two. That is deleted too.
  Even with dials at once, a cold call needs three round trips, or four with TLS, where a warm one needs one. Any period below the server's two minutes is therefore worse than 0.6 for some scorer. A full server takes idle connections back by itself, and only it knows when it is full.
- **Closing spare connections only after a stall** was considered, and not built. A cold burst with a short timeout looks like a stall, so it would keep itself cold.

## Python under gevent

We could have started a real thread behind gevent's back. That needs gevent's own functions, and a wait that works across threads without blocking the other greenlets. We kept the greenlet, and hide the loop from the program while it waits.

## Python without a lock

A signal handler may run between any two lines, so the blocking client has no shared lock. Its caller ends a call by setting `over` and then reading `sent`, and the loop sets `sent` and then reads `over`. At worst an unsent event is `unknown`, and a sent one is never `refused`.
The test closes a client at each of a call's lines in turn, which finds in seconds what took sixty real signals.

## What we got wrong

The library makes its own socket, so that a forked child can disown it even during a dial. If uvloop's `create_connection` is cancelled, it closes the descriptor and leaves the socket object open, whose finalizer then closes some other file.
We read that in its source after a uvloop driver had died in a test. We could not repeat the death, so this is only its likely cause. The socket is now detached in that case.
