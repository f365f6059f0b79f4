# Reports that nobody reads get others refused

`unread_reports_shed_others`. Open.

**Who found it.** A review.

**How it showed.** While forty scrapes of one token went unread, its next got 429, against P120.

**The cause.** A report is made first, and refused if it then finds no room.

**The fix.** None was tried. A report could wait for room before it is made.

**Test.** `TestBugUnreadReportsShedOthers`, which is expected to fail.

**Cost.** None.
