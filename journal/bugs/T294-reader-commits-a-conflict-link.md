# T294: a device without a user listed a conflict

**Found by.** New seeds of the sync simulation (8100644).

**Symptom.** A device that syncs only some paths crashed just after it had moved `a` to `a/c.txt/c.txt` for a colleague. After the restart it took a file there for deleted, restored it because the server had a newer revision, and committed a conflict link. It committed no deletion.

**Open.** The first scan after the restart does not enter `a/c.txt`, presumably because the stored selection does not cover the new path. That was not confirmed. The script replays the seed, so a change of the random stream can make it pass.
