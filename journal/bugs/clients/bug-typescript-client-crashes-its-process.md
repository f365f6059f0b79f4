# The TypeScript client ended its process

`typescript_client_crashes_its_process`.

**Who found it.** One of our testers.

**How it showed.** A node refused a large body early and hung up. Seconds later the program died of an unhandled `EPIPE`.

**The cause.** Node.js takes its own listener off a socket whose request has finished, and may emit the failed write there afterwards.

**The fix.** `trusting` gives each new socket a listener of its own. The request's own errors are reported as before.

**Test.** "an error of a socket that its request has let go ends no process".

**Cost.** None.
