# The shipped image had no time zones

`image_has_no_time_zones`. Fixed.

**Who found it.** An independent tester.

**How it showed.** In a root like the image's, 3 of 3 messages whose handler calls `time.LoadLocation` got 422, which is final.

**Cause.** `FROM scratch`, and no zones in the program.

**Fix.** Package `keelhaul` imports `time/tzdata`, so users' own images have them too.

**Test.** `TestEveryProgramCarriesTheTimeZones`.

**Cost.** About 450 KB in each program.
