# A replayed retry makes its call under another key

`replayed_retry_calls_under_another_key`. It is open, and 0c2b6e74 did not have it.

**Who found it.** An independent tester, on real processes.

**How it showed.** A record was refused, and its letter was put back with a new id. That turn made an unnamed call. After a restore from before the refusal and a replay, the call had another key. `calls release --keys` refused, and after a release without keys the bank had both.

**The cause.** `takeCause` uses the refused body's fingerprint if the first id has a receipt, and else the retry's own. Since b53a77e9 a replay does not send the refused record, so the receipt is missing the second time. Such a retry's mail is parked for the same reason, where it would be dropped as a repeat.

**A fix to try.** Make a retry's cause from something that the letter carries, such as the first body's digest. There was no time to try it.

**Test.** test/bugs/real/replayed_retry_calls_under_another_key, which is expected to fail.
