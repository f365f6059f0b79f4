# One passing I/O error condemned a sound disk

`failed_stat_sets_a_sound_disk_aside`

**How it showed.** One failed `stat` of `CONDEMNED` had a start set a sound store aside, where `take-back` then refused it.

**Cause.** `exists` took every error but "no such file" for a yes. By the same mistake a store could pass for superseded, and be deleted.

**Fix.** Where either wrong answer does harm, the error now ends the start or the command, and nothing is changed. Elsewhere only a
`stat` that succeeds is a yes.

**Test.** `TestBugFailedStatSetsASoundDiskAside`. **Cost.** Such a start exits, and must be repeated.
