# A sink keeps states from before a `Migrate`

`sink_keeps_states_from_before_a_migrate`.

**Who found it.** An independent tester.

**How it showed.** After such a deploy, an idle actor's row kept its old form beside rows of the new one, and `/readyz` said nothing.

**The cause.** A migration changes what a read shows without a turn. Neither the cursor nor the sink records the state's version.

**Open.** No fix has been tried. To compare the record of schemas would not be enough: it changes with the first new node, while old hosts still give the old form. The feed would have to say which version each shard has shown.

**Test.** `test/bugs/real/sink_keeps_states_from_before_a_migrate/run.py` is expected to fail.
