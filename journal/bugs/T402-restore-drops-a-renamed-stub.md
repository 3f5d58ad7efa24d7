# T402: after a restore, a drive lost a renamed file that it had not downloaded

- **Found by** an independent test of the sync client.
- **How it showed.** A user renamed `cut` to `cut-old` on the drive, and saved a new `cut`. After a restore, `cut-old` left the drive and the server, with a notice that the server no longer had it.
- **Cause.** The engine commits those steps as a new file and a new revision of `cut`. The stub of `cut-old` then named the new file, which the restore had lost. The upload searched only that file's history, although the restored `cut` had the content.
- **Fix.** The rewind looks up the content of each stub with a lost change in the listing at the fork, and stores the file and revision with that change. The upload claims their blocks. This also covers a colleague's copy.
- **Rejected.** Keeping the block list when a stub is committed helps only the device that made the commit.
- **Tests.** `TestRestoreRepeatsTheRenameOfAStubWhoseNameIsReused`, `TestRestoreRepeatsTheCopyOfAColleagueOnADriveWithoutItsContent`, and the script T402.
- **Cost.** One more pass over the tree in a rewind that has such stubs.
