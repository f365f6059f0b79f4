# The connector's errors showed passwords

`connector_errors_show_passwords`.

**Who found it.** A review.

**How it showed.** A bad connection string with `password = x` was quoted whole, as was `user:password@` in a node's URL.

**The cause.** The driver hides only some spellings of a password, and errors name the address that failed.

**The fix.** An error names the setting that is wrong in a connection string, and never its text. A node's or a broker's address with a user is refused, as is a YAML tag such as `!env`, whose argument was taken for the secret.

**Test.** `TestMistakesAreRefusedWithTheirLineAndCause`.

**Cost.** Such errors say less.
