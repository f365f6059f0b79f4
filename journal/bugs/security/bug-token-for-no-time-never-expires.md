# `token add --expires-in 0s` made a token that never expires

`token_for_no_time_never_expires`

**Who found it.** An independent tester.

**How it showed.** The token was listed as "never".

**The cause.** Zero was also the flag's default.

**The fix.** A given duration must be more than zero.

**Test.** The test of `keelhaul token` in `cmd/keelhaul/keys_test.go`.

**Cost.** A script that passed 0 for "never" must leave the flag out.
