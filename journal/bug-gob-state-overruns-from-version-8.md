# A large binary state overran from cluster version 8

**Who found it.** One of our testers.

**How it showed.** A gob of 2 MB with a `big.Rat` took about a second for each turn. Once the cluster's version had risen to 8, every turn got 500.

**The cause.** The [stamps of hidden fields](bug-old-host-erases-field-of-another-package.md) decode such a state several more times, and did so within the handler's time.

**The fix.** For a binary state of over 64 KiB, the time limit starts again once it is loaded, and again before those stamps are made.

**Test.** `TestBugGobStateOverrunsFromVersion8`.

**Cost.** Such a turn may take three time limits in all. It still takes up to four times as long as it did (3.0 to 4.6 s against 1.0 to 1.3, on a busy machine), and its load alone, with the checks, must fit in one limit.
