# X247: the command of 0.2.0 restored a later backup without its splits

- **Found by** an independent test of the operator's tools.
- **How it showed.** The restore exited with 0, and most namespaces gave 404 or 503.
- **Cause.** That command drops the fields of the map that it does not know, and the nodes accepted the result.
- **Fix.** The control leader refuses a first map whose cluster version is below that of a shard on its node. A new version of the file's header would not protect the backups that exist.
- **What remains.** A leader that hosts no shard cannot tell.
- **Tests.** `TestFirstMapBelowTheVersionOfTheShardsIsRefused`, and the script X247.
- **Cost.** None.
