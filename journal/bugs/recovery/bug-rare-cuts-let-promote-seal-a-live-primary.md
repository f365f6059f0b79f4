# With rare cuts, a promotion sealed off a sound primary

`rare_cuts_let_promote_seal_a_live_primary`

**Who found it.** An independent tester, of the fix that brought `--await-primary`.

**How it showed.** With `--cut-every 30s`, `promote --await-primary` did not refuse beside a primary under load. The successor had none of the 146 sends since the last cut.

**The cause.** Five seconds without a record were taken for the primary's death, whatever its schedule.

**The fix.** Without the operator's word, a record must be 5 s overdue. One is due by the schedule, or after 65 s as a renewal of [the lease](../../decisions/620-a-lease-on-the-archive.md).

**Test.** `TestAPrimaryThatCutsRarelyIsNotTakenForDown`.

**Cost.** The seal comes up to 70 s after the last record. That delays no opening beside a dead primary, which waits 190 s from that record. A false `--primary-is-down` is still noticed only within 5 s.
