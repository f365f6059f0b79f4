# A Python send raised a plain exception, and was applied later

`python_error_hides_unknown`. A send's first attempt was lost, and then the token's function raised. That exception came out as it was,
while the line kept the message, and the actor's next send applied it.

**Cause.** `Actor.send` turned only the package's own errors into `Unknown`.

**Fix.** Any `Exception` does, if the message is in doubt, and is then the cause of the `Unknown`. `KeyboardInterrupt` and `SystemExit` must still
end the program, so they pass as they are, and the README says to take them for `Unknown`.

**Test.** `test_no_exception_hides_a_doubt`. **Cost.** None.

**Attacked.** The [run behind a faulty proxy](bug-proxy-timeout-is-not-applied.md), with 24 threads and interruptions at random, found no wrong answer and no line that stuck. Each thread had its own actor. By reading: an exception from a signal's handler that lands within the few instructions of a clean-up can leave a line or a batch waiting for good. That was not seen, and answers stay true.
