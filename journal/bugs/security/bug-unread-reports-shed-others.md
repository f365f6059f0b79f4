# Reports that nobody read got others refused

`unread_reports_shed_others`. Fixed.

**Who found it.** A review.

**How it showed.** While forty scrapes of one token went unread, its next got 429, against P120.

**The cause.** A report that found no room was refused, while unread ones kept theirs for 30 s.

**The fix.** Such a report is dropped, and its request waits its turn. The token's oldest unread reports are cut off to make room, once their requests are a second old. Then it is made again. Waiting alone would have put a sound scrape behind 30 s for each unread one.

**Test.** `TestBugUnreadReportsShedOthers`.

**Cost.** While a token's room is used up, its reports are made twice, and one that it is slow to read may be cut off. A request that finds no room within its whole time-out still gets 429.
