# `JSON.stringify` of a TypeScript reply dropped all its values

**Found by** the trial as a fraud team, on 0.6.

**How it showed.** A logged reply had `"features":{}`.

**Cause.** Its features are a `Map`, which JSON writes as an empty object.

**Fix.** A reply has `toJSON`, which writes maps as objects and values as strings.

**Cost.** None.

**Test.** `clients.EveryLibraryPassesTheSharedCases`, in the case "Integers past 2^53 stay whole".
