# Three edges of gRPC

**Found by** reading the server against gRPC's specification. Each test failed before, and no fix costs anything.

| what happened | now | test |
| --- | --- | --- |
| An unknown encoding was refused without `grpc-accept-encoding` | that names gzip | `grpcapi.AnUnknownEncodingIsAnsweredWithTheKnownOne` |
| `application/grpc-web` passed for gRPC, so its event was stored and its status put where that protocol doesn't look | it is plain HTTP, for an unknown path | `grpcapi.OnlyGRPCsContentTypesMakeACall` |
| A node with too many connections said so in HTTP/1.1, also to HTTP/2 | a `GOAWAY` has the reason | `server.AFullNodeSaysSoInHTTP2` |
