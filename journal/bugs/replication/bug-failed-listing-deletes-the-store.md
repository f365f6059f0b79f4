# A start that could not list its store deleted it

`failed_listing_deletes_the_store`.

**Who found it.** One of our testers.

**How it showed.** The first listing of the store failed for lack of room, as a network file system's may. The node deleted every table and segment, and said that nothing was lost. The error was injected; no full local disk gave it.

**The cause.** A start that runs out of room [takes back the files that it has added](bug-full-disk-eats-the-room-that-is-made.md). With no list of those that were there before, it took all for new.

**The fix.** Nothing is taken back unless that listing has succeeded. The store is opened only after it, so nothing has been added either.

**Test.** `TestBugFailedListingDeletesTheStore`.

**Cost.** None.
