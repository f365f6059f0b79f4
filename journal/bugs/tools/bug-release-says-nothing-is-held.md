# `calls release` said that nothing was held, while a service was

`release_says_nothing_is_held`.

**Who found it.** An independent tester.

**How it showed.** A restore brought back a hold on the bank that had long been released. The command said "Calls are not held any more", and no payment left.

**The cause.** It printed that line whatever the holds of single services were.

**The fix.** `calls release` and `restore` name each service that is still held, and the JSON has `held_services`.

**Test.** `TestReleaseNamesTheServicesThatAreStillHeld`.

**Cost.** One more request.
