# A test of typed reads failed about one time in twenty

`stand_in_costs_a_request_its_connection`.

**Who found it.** A test: `TestNoTypedReadZeroesAMovedField`, run many times.

**How it showed.** The client had asked for the outlines twice, where once is allowed.

**The cause.** The test's stand-in for a node answered the client's request for routes with a plain 404, as no node does. The client closes such a connection, which another request may have taken by then. That one is made again.

**The fix.** The stand-in answers with a node's own error. What the test asserts is unchanged.

**Test.** That test, with `-count 2000`.

**Cost.** None.
