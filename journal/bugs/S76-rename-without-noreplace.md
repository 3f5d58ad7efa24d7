# S76: a rename overwrote a file that had just been saved

**Found by.** An independent test of durability on the devices.

**Symptom.** On FUSE, a save between the client's check and its rename was destroyed.

**Cause.** Without `RENAME_NOREPLACE`, only renames out of the state directory used `link`.

**Fix.** Every file is renamed to a private name and then linked to its destination, which fails atomically.

**Test.** `TestPortableRenameNeverReplacesAConcurrentlyCreatedFile`.

**Rejected or failed.** A placeholder made with `O_EXCL` would receive the application's write, and then be replaced.

**Open.** A volume with neither that flag nor hard links, such as exFAT through FUSE, keeps a window of a few system calls. `S76-rename-without-hard-links-overwrites-save` shows it.
Only three calls create a name there. `rename` replaces any file. `mkdir` is exclusive, but no file can be renamed onto a directory. `open` with `O_EXCL` creates an empty file:
a later rename onto it has the same window, and filling it shows a partial file and interleaves with an application that opens it with `O_TRUNC`. So no sequence is both exclusive and atomic.

Keeping a descriptor of the placeholder across the rename would let the client copy out a save in place. It would not see a save by rename, and a crash would leave an empty file that is committed, so it was not built.
