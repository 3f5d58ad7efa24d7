# X260 and X269: a backup reported a point that its repository lacked

- **Found by** an independent test of scenarios from public bug reports.
- **How it showed.** After a lazy unmount during `backup run`, the run wrote its packs and its manifest beneath the mount point and exited with 0. With a second disk mounted there, that disk's newest point became undecryptable (X260). With symlinks as the directories in `packs/`, each run wrote packs that no listing found (X269).
- **Cause.** The store resolved every path again, and checked only that its root existed. The run took each acknowledged write for a stored object. A listing did not follow symlinks, and a write did.
- **Fix.** The store keeps its root open, and compares it with the path around each operation. Before the manifest, the run lists the packs again, and reads its keys and parts. Afterwards it lists and opens the manifest. A listing follows symlinks.
- **Rejected.** `os.Root` refuses a `packs/` that links to another directory, which worked before.
- **Tests.** `internal/repository/confirmation_test.go`, and the scripts X260 and X269.
- **Cost.** A second listing of the packs in each run, and one read for each 4 MiB of metadata. It was not measured.
