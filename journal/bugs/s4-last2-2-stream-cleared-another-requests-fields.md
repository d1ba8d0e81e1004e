# s4-last2-2: a gRPC stream cleared the fields of another caller's request

**Found by** the last tester of the gRPC fixes, on real processes, with plain use. It came with the fix that charged calls for large messages, and was never released.

**How it showed.** With 48 streams, about 3 valid events in 40,000 came back as `unknown_field`, or without features. By the code an event could also have been stored without a field, which nobody saw.

**Cause.** A request's fields were cleared after its call had started, to free them early. On a stream another goroutine may by then have sent the reply and given the exchange to another request.
The race detector and an earlier tester's 230,000 calls had missed it: no test had many streams whose replies overtook their starts.

**Fix.** An exchange no longer holds the fields. Each request has a list of its own.

**Cost.** One more allocation for each gRPC request, which we didn't time.

**Test.** `grpcapi.StreamsDoNotTouchEachOthersFields` failed before.
