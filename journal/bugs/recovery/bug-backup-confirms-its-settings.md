# A backup confirmed the settings of a recovered cluster

`backup_confirms_its_settings`.

**Who found it.** A review of what earlier fixes had left.

**How it showed.** A backup was taken between a forced recovery and `set confirm`. The restored cluster dropped history by the survivor's old retention.

**The cause.** The backup had the settings, and not their mark.

**The fix.** A backup and the archive keep the mark, and a restore and a standby take it over.

**Test.** `TestABackupKeepsSettingsUnconfirmed` and `TestAStandbyKeepsItsPrimarysSettingsUnconfirmed`.

**Cost.** Such a backup has format 6, and an earlier release's command can neither take nor restore it. Other backups are as they were.
