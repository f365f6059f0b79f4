# Python sent on connections that had been closed

`python_sends_on_a_closed_connection`.

**Who found it.** One of our testers, by reading, and a test then showed it.

**How it showed.** A send after its node had stopped ended with `Unknown`, though no node had seen it. A proxy that closed an idle connection made its node count as lost.

**The cause.** `http.client` does not watch idle connections, as Go's and Node's clients do.

**The fix.** Before a connection is used again, a read that cannot block shows whether it has been closed or written to.

**Test.** `test_a_closed_connection_puts_no_message_in_doubt`.

**Cost.** A few system calls for each request.
