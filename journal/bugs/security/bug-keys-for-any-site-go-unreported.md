# Nothing but `keys rotate` told of keys that can vouch for any site

`keys_for_any_site_go_unreported`

**Who found it.** A review.

**How it showed.** Keys from before 0.1.0 have no limit on hosts. An operator who never rotated them never heard of that.

**The cause.** Only the command that replaces them looked.

**The fix.** A node logs it as it loads them, and `doctor` reports `keys_for_any_site` until the rotation's last step.

**What is left.** `earlier_keys_vouch_for_any_site` stays a limit: no certificate that a client has kept can be recalled.

**Test.** `TestKeysForAnySiteAreReportedUntilTheyAreReplaced`.

**Cost.** `doctor` warns on such a cluster until its keys are rotated.
