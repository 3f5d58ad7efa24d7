# T383: a device without a user created a directory with a conflict name

**Found by.** New seeds of the sync simulation (8110747).

**Symptom.** A device that syncs only some paths moved a selected directory to `a` for a colleague, and crashed three times in the next steps. It then found a name collision at `a`, renamed its own directory to a conflict name, and committed that as a new directory.

**Open.** The cause is not established. The fix of T294 does not cover it, and no temporary name is involved. The script replays the seed, so a change of the random stream can make it pass.
