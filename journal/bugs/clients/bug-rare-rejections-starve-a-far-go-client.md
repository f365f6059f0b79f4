# Rare rejections starved a far Go client

`rare_rejections_starve_a_far_go_client`.

**Who found it.** One of our testers, in an attack on [an earlier fix](bug-rejected-messages-stall-a-go-clients-line.md).

**How it showed.** A client 20 ms away sent one actor 500 payments a second, of which one in 2,000 was misspelt. A quarter of the sound ones timed out.

**The cause.** After any rejection a line sent one message a round trip for 4.2 s, however rare rejections were and however long a round trip.

**The fix.** A line counts the turns between its last two rejections, and times its round trips. It sends one at a time only if that many round trips
take less than one wait at the host, and for no longer than such a wait.

**Test.** `TestBugRareRejectionsStarveAFarLine`. `TestBugRejectedMessagesStallTheirLine` shows that the earlier bug stays away.

**Cost.** After a lone rejection, one message goes by itself.

**What is left.** A rejection that comes after a long run of sound messages still costs those behind it one wait at the host, as it always has.
