# A decimal that nobody set stopped being unset

**Who found it.** An independent tester, as `unset_decimal_stops_being_zero`.

**How it showed.** After two saves, "no limit" became a limit of 0, and an old host waited for it. A redelivery with `"tip":"0"` got `id_reused`.

**The cause.** A decimal reads the text of its zero as a number that is not Go's zero.

**The fix.** [An unset word stays unset](bug-upgrade-sets-an-omitted-field.md). A redelivery also gets a second digest, in which a word that is written as an unset one counts as unset. Receipts keep the digest that they had, since nodes of an earlier release compare by it.

**Test.** `TestUnsetLeafStaysUnset`, `TestRedeliveryIsNotJudgedByADigestThatOtherMethodsMade`.

**Cost.** A redelivery with other bytes is encoded twice.
