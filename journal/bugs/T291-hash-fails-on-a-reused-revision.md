# T291: a hash failed on a revision that a restore had reused

**Found by.** New seeds of the sync simulation (8100040 and 8100489, with drives).

**Symptom.** A device started after a cluster restore, with an edit of unchanged size. The file was blocked, and in those seeds the device never adopted the new history.

**Cause.** A device hashes its edits before it reads the journal. The job asked for the block list of a revision whose number now had other content, and took the mismatch for an error.
The simulation reports a reconnection at every step of such a device, which retried the job at once, so the check for a restored backup never found the jobs idle.

**Fix.** The mismatch is `client.ErrContentMismatch`, and counts as a revision that is gone.

**Test.** `TestEditWhileStoppedSyncsAfterARestoreHasReusedItsRevision`, and the first seed.
