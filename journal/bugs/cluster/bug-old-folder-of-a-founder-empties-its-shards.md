# A founder's old folder made the cluster empty its shards

`old_folder_of_a_founder_empties_its_shards`. No release had it.

**Who found it.** One of our testers, in an attack on a fix for [restarts during `init`](bug-restart-during-init-needs-forced-recovery.md).

**How it showed.** With one replica, a node was started on a snapshot from after a refused `init`. The cluster recovered by force with no operator, said that nothing was lost, and 11 of 60 shipments were empty.

**The cause.** That fix took a store's word that an identity had never enrolled. A copy of the store gives the same word, and is wrong.

**The fix.** It is undone, since the bug that it mended loses nothing.

**Test.** `TestBugOldFolderOfAFounderEmptiesItsShards`.

**Cost.** The old bug is back.
