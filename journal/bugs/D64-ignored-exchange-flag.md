# D64: a FUSE driver that ignores the exchange flag destroyed a losing edit

**Found by.** An independent test of data loss on the devices.

**Symptom.** On exfat-fuse 1.4.0, an ordinary conflict left the losing edit in no file and no revision.

**Cause.** That driver answers `RENAME_EXCHANGE` with a rename that overwrites, and reports success.

**Fix.** On FUSE, each exchange is first tried on two empty files in the staging directory. Unless both can be removed afterwards, the client uses separate renames.

**Test.** `test/repro/sync/D64-*` fails without the fix, and needs that driver. `TestProbeDetectsARenameThatIgnoresTheExchangeFlag` covers only the probe.

**Rejected.** Never sending the flag on FUSE would end atomic replacement on correct drivers. A cached result could outlive a remount with another driver.

**Cost.** Two creations, a rename and two removals for each replacement on FUSE, and one `statfs` elsewhere.
