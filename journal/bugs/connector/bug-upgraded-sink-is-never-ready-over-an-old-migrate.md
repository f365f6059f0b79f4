# An upgraded sink asks for a refill over an old `Migrate`

`upgraded_sink_is_never_ready_over_an_old_migrate`.

**Who found it.** An independent tester.

**How it showed.** Release 79a1140c made a sink's copy of a type that already had its `Migrate`. After the upgrade `/readyz` asked for a refill, though all rows were right. No page said so.

**The cause.** That release recorded no versions. Its sink looks the same whether the copy came before the `Migrate` or after it.

**What was done.** The sink still asks, since to take such a cursor for the present version would be a guess, and would hide [states from before a `Migrate`](bug-sink-keeps-states-from-before-a-migrate.md). The refill is now a step of the upgrade, in the changelog and in [the connector's page](../../../docs/connect.md#sinks).

**Test.** "A cursor that says nothing", in `TestOldFormIsRememberedWhicheverNodeHasShownIt`.

**Cost.** One refill. The sink goes on writing until then.
