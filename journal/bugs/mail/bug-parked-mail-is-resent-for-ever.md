# Mail behind a parked message crossed the network again and again

`parked_mail_is_resent_for_ever`. Fixed from cluster version 7.

**Who found it.** One of our testers.

**How it showed.** 600 senders each had a parked message, with 500 kB behind it. On links of 40 Mbit/s, unrelated sends got 503, and their mail came late.

**The cause.** A relay learned whether mail was still parked only by delivering it, a whole run every 3 s.

**The fix.** After a failure it sends an inquiry (`internal/host/held.go`), which has a number and no bodies. Mail is sent again only once that finds nothing parked.

**Test.** `TestBugParkedMailIsResentForEver`.

**Cost.** The protocol between nodes has a new request, used from cluster version 7. Mail that has failed takes one more round trip for each try.

**What is left.** Mail is still sent whole for each try until it is parked. So is that of routes beyond those that a node has memory to remember, a fortieth of what it has for messages.
