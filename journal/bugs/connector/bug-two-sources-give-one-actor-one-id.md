# Two sources of one topic gave one actor the same id

`two_sources_give_one_actor_one_id`.

**Who found it.** An independent tester.

**How it showed.** One source debited a record's payer, and another credited its payee. If those were one actor, one message became a dead letter with `id_reused`. If the messages were the same, one was lost in silence.

**The cause.** A record's id had nothing of the source.

**The fix.** A file in which two sources have the same topic, type and `id` is refused, until one says `ids: own` or both say `ids: shared`. Own ids end with a digest of the source's name.
A source whose rule has changed, in this or any other way, passes over other sources' letters for its earlier records.

| Not chosen | Why |
| --- | --- |
| Own ids for every new source | A source of 79a1140c whose offsets have expired looks new, and all its records would count again. So would those that a connector of that release reads again. |
| Another id after `id_reused` | It misses equal messages, and lets the key's later records pass. |

**The cost.** A file of 79a1140c with such a pair needs a line for each source, and that release refuses the line. With `shared` the two collide as before. Sources [in different files](bug-sources-in-two-files-give-one-id.md) are not compared, and those with `IDFrom` [are refused later](bug-own-ids-still-collide.md).

**Tests.** `TestActorGetsARecordFromEachOfTwoSources`, `TestLettersOfTwoSourcesCountOnceInEachAtOneActor`, `TestSourceThatGetsOwnIDsCountsNoEarlierRecordAgain` and `TestSourcesThatCouldGiveOneActorOneIDAreRefused`.
