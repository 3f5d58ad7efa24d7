# T247: a misspelled key in the service's configuration stopped every directory

**Found by** an independent test of streaming and the background service.

**Symptom.** With `folders` in place of `directories` in `config.json`, the service dropped all directories, and status said `synced`. A path with a trailing slash paused its directory with an error about a lock.

**Fix.** An unknown key and a path that is not clean count as damage, so the service keeps its directories and status names the error.

**Test.** The lifecycle scenarios in `test/service`.
