# The libraries left out the age of an `unavailable` value

**Found by** the list of promises, on 0.6.

**How it showed.** The contract gives each `unavailable` value an age, and no library's type had one.

**Cause.** The decoders dropped `age_ms`.

**Fix.** All three pass it on. If no server gave the feature, the age is the time since the first call that failed after the last answer.

**Cost.** Java's records `Unavailable` and `Reply` have one more component.

**Test.** `clients.EveryLibraryPassesTheSharedCases`, in the case "A value that is unavailable has its age".
