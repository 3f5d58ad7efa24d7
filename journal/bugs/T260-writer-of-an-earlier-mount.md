# T260: a new mount destroyed what a descriptor of the earlier mount had written

**Trigger.** Root runs the drive, and it is killed or restarted while a program writes a new file. With passthrough, the program's later writes still reach the backing file.

**Result.** The new mount served stale pages, padded with zeros. `mv` off the drive copied those and deleted the file, and an append overwrote the program's bytes at the stale size. A write to a file that was already synced waited for the next full scan.

**Cause.** The kernel caches pages and sizes because every write is assumed to be a request. The fix of T245 invalidated them when the engine hashed the file, which is after the writer has closed it, and never if the new mount had also opened it for writing.

**Fix.** Before the first lookup in a namespace, the drive probes its files for writers. Such a file uses passthrough again, which shares the writer's pages, has no cached attributes, and is scanned each second until it is closed.
The search runs only if `.tessera/passthrough` exists, so other users, and root after a run without a new file, do not pay for it.

**Not covered.** Within one mount, a passthrough mapping can outlast its descriptor, and does not keep the engine running. If it first changes a synced file after the idle timeout, the upload waits for the next use of the namespace or `tessera status --wait`.

**Test.** `TestDrive/InheritedWriters` in `test/drive`, as root.

**Later.** Passthrough was [removed](../drive.md#writes), and this fix with it. A write through an earlier mount now always fails, which closes the case above too.
