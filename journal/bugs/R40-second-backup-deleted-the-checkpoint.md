# R40: a second backup to one file deleted the checkpoint of the first

**Found by** an independent test of the operator's tools, as a lead.

**Symptom.** The second run replaced the plan and the finished groups of the first, which still ran. Scheduled backups that outlast their interval could thus never finish.

**Cause.** Nothing distinguished the checkpoint of a running backup from that of an interrupted one.

**Fix.** A backup locks `FILE.partial.lock`, and a second one is refused. On a volume without locks it runs as before.

**Test.** `TestSecondBackupToOneFileIsRefusedWhileTheFirstRuns`. **Cost.** A killed backup leaves the empty lock file until the next one.
