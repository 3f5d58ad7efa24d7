# X324: A copied `.tessera` bound a directory to another one's path

**Found by** an independent test of the first week of use.

**How it showed.** After `cp -a Ep1/. Ep2/`, the service committed the saves and deletions of Ep2 to `ep1`.

**Cause.** The service compared only the namespace, and commands on local paths compared nothing.

**Fix.** The binding records its directory's identity, and the volume record the remote root. A binding from elsewhere is accepted only if it names what was last synced at that path, which keeps restores from backups working. The state names its binding too, and is rebuilt if it is another's.

**Test.** `TestServicePausesADirectoryWithACopiedBinding`, `TestSelectionAndBindingCommands`.

**Cost.** A copy at a new path needs one `tessera sync` before `status` or `lock` accept it. Without birth times, the check depends on the volume record.
