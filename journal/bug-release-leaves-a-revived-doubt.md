# No release frees doubtful mail that its receiver's recovery has parked again

`release_leaves_a_revived_doubt`.

**Who found it.** An independent tester, by reading, beside [a like fault of plain news](bug-release-leaves-revived-news-parked.md).

**How it showed.** Mail is parked for being like listed mail, and a release applies it. Its receiver is then recovered to when it was parked. It stays so through the next release, and its route waits until an operator skips or retries it.

**The cause.** A doubt ends when the sender asks about that very piece, and this sender has deleted it as delivered.

**The fix.** None has been tried. The bug is **open**. The receiver cannot just apply a piece that its sender is past, since the lost turn may have been a skip.

**Test.** `TestBugReleaseLeavesARevivedDoubt`, which is expected to fail.

**Cost.** None.
