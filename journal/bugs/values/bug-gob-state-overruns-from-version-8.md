# A large binary state overran from cluster version 8

**Who found it.** One of our testers.

**How it showed.** A gob of 2 MB with a `big.Rat` took about a second for each turn. Once the cluster's version had risen to 8, every turn got 500.

**The cause.** The [stamps of hidden fields](bug-old-host-erases-field-of-another-package.md) decode such a state several more times, and did so within the handler's time.

**The fix.** For a binary state of over 64 KiB, the time limit starts again once it is loaded, and again before each of those two stamps is made: together they took longer than a whole turn of version 7.
A load decodes nothing more if the type declares every listed field (`declaresAll`).

**Test.** `TestBugGobStateOverrunsFromVersion8` and `TestLoadDecodesAnUnchangedStateOnce`.

**Cost.** Such a turn may take four time limits in all. It still takes up to four times as long as it did (3.0 to 4.6 s against 1.0 to 1.3, on a busy machine), and after a change of its fields its load, with the checks, must fit in one limit.
