# A broken safeguard could survive its test by chance, and fail CI

`sabotage_survives_by_chance`.

**Who found it.** A test: `make sabotage`, in CI.

**How it showed.** "A retry passes the window that its successors fill" was reported as SURVIVED, on code where it had been caught before.

**The cause.** There were two. The command ran each test on Go's own scheduler, so any test that catches its break on only most courses could give another verdict on the same code.
And this was such a test. Of its 50 actors, the refused batches might hold only a few. Batches without those were answered at once, and such an answer could widen the window just after the refusal.

**The fix.** `make test` and `make sabotage` build and run tests through the same code, in `test/seeded`. So a test in virtual time takes the same course each time, and `-count N` tries the seeds from 1 to N.
The test keeps its case of 50 actors, and gains one of 20, each of which has a message at every tick.

**Test.** `go run ./test/sabotage -count 40 "successors fill"`. Without the new case the break survives on seed 11, every time.

**Cost.** A second build of the packages that use virtual time.

**What is left.** Tests in real time, those in `test/seeded/unseeded.txt`, and what a test does after it has allocated 1.5 GiB still vary between runs.
