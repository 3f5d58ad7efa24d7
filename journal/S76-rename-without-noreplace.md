# S76: a rename overwrote a file that had just been saved

**Found by.** An independent test of durability on the devices.

**Symptom.** On FUSE, a save between the client's check and its rename was destroyed.

**Cause.** Without `RENAME_NOREPLACE`, only renames out of the state directory used `link`.

**Fix.** Every file is renamed to a private name and then linked to its destination, which fails atomically.

**Test.** `TestPortableRenameNeverReplacesAConcurrentlyCreatedFile`.

**Rejected or failed.** A placeholder made with `O_EXCL` would receive the application's write, and then be replaced.

**Cost.** A volume with neither that flag nor hard links, such as exFAT through FUSE, has no atomic way, and keeps a window of a few system calls.
