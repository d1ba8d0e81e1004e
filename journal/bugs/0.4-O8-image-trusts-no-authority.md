# The image trusted no certificate authority

**Found by** a reading of the code against the documents of S3 and the source of its library. Nothing was run against Amazon.

**Cause.** It was only the binary, so it could verify neither S3 nor Kafka.

**Fix.** It has the build stage's bundle.

**Cost.** None.

**Tests.** `deploy.TheImageTrustsThePublicAuthorities` failed before. It reads the Dockerfile; the image wasn't built.
