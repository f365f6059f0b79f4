# A repeat was applied again once a deploy had taken `ForgetID` off

`doubt_outlives_forgetid_waiver`. It is a gap in [the fix for old doubts](../clients/bug-client-resends-a-forgotten-id.md).

**Who found it.** One of our testers.

**How it showed.** A message with `ForgetID` was applied, and its answer was lost. A deploy took `ForgetID` off. After the retention the client repeated the message before its next, and a till had 1,801 cents for 901.

**The cause.** The node asked whether the message has `ForgetID` now. What counts is whether it had when the first copy was applied, and nothing recorded that.

**The fix.** A shard notes each kind of message that has left an id that expires, in the entry of its turn (`internal/journal/waivers.go`). A doubt that is older than the retention goes to the host with its age.
If the id is there, it gets its first answer. If not, it gets `expired` when its kind is noted, or when the doubt may be older than the notes. Otherwise it is applied, as before.

**Test.** `TestBugDoubtOutlivesForgetIDWaiver`.

**Cost.** Cluster version 8, a field in a send between nodes, and 8 bytes for each such kind in a shard's own row. A message that was never applied, and has been in doubt for the whole retention, is now given up
if its kind once had `ForgetID`, or if the doubt reaches back before version 8. Its caller was told `Unknown`. Both the node that is asked and the host must be of this release.
