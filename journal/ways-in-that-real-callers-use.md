# What real callers send that our own tests didn't

Our HTTP/2 server and JSON decoder were tested with Go's clients, and with frames that we wrote by the RFC. A trial with Python's grpcio, Python's `ssl`, and what the issue lists of Envoy and .NET report, found four things that sound callers do and nodes refused.

| what the caller does | what a node did | now |
| --- | --- | --- |
| gRPC's C core resets a stream whose headers it never sent, when a 4 ms deadline passes first | ended the connection, as RFC 9113 asks. With grpcio 1.67.1, 116 of 2,264 unrelated calls failed in 10 s | ignores that reset, as grpc-go does |
| Envoy's health check names its cluster as the authority, such as `outbound\|7400\|\|counts` | reset the stream | only HTTP requests need a host name, and get a 400 without one |
| shows a client certificate that it has for other services | failed the handshake with "unknown ca" | takes any certificate, and verifies it before it gives a node's rights |
| sends a byte order mark, or gzip | said that the body "must be a JSON object" | reads both, and names any other compression with a 415 |

## Choices

**Certificates.** One option was to go on failing the handshake for a certificate that names our authority as its issuer, so that a node with an expired one still gets a TLS alert. That needs a second rule for what counts as ours. The chosen one never fails the handshake, and puts the reason into the link's refusal, where the dialling node logs it.

**`Content-Encoding`.** Refusing every value but gzip would be the RFC's way. But 0.5 ignored the header, and Apache's HttpClient is often made to send the charset in it. So only the registered compressions count, and other values stay on the fast path.

## h2spec

h2spec 2.2.1 has 145 cases. Release 0.5 failed 11 against `/healthz`. One of those was the path's doing: it answers before the body has come. Five were ours, and are mended:

- A request under a stream id that is used up (three cases) was dropped in silence, since it was taken for trailers that had crossed the stream's end. Trailers have no `:method`, so the two can be told apart.
- A request without `:scheme`, and a `TE` other than `trailers`, were served.

Eight fail now, two of them new, since the early reset passes. One more depends on whether the reply leaves before the next frame is read. `server.ANodePassesH2spec` lists the nine with their reasons.
Answering data on a closed stream with a reset, as net/http does, would pass four more. It wasn't done, since some clients drop a whole reply when its stream is reset.

## A graceful stop

[The request that meets a close](bugs/0.4-B33-stop-drops-a-request.md) is unchanged.
