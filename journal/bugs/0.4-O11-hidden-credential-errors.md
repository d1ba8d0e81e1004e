# A failure to get keys for S3 was hidden

**Found by** a reading of the code against the documents of S3 and the source of its library. Nothing was run against Amazon.

**Cause.** The library's chain drops each error, and goes on as the machine's role or as nobody.

**Fix.** Half a pair of keys, a named profile that fails, no keys at all and an endpoint with a path are errors that say so. A default profile that fails still gives way to the role: the library's errors don't tell it from one that is absent. A profile's `role_arn` stays unsupported, and the manual says what is read.

**Cost.** A server that takes unsigned requests now needs keys.

**Tests.** `objects.AFailingSourceOfKeysIsReported`, with a stand-in for the role. It wasn't run on the old chain, which would have called the metadata address.
