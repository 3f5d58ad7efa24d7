# J17: a delayed commit conflicted with the device's next save

**Found by.** A review of the code.

**Symptom.** A commit and its cancellation were refused with 403 or 507, and an earlier attempt was applied afterwards. The next save became a conflict copy.

**Cause.** The server records neither refusal, and the client had forgotten the commit.

**Fix.** The client stores the versions and the base of such saves. If the journal then shows one from this device, it becomes the base. Keeping the commit pending instead would stop all downloads for a viewer.

**Test.** `TestDelayedAttemptOfARefusedCommitIsTheBaseOfTheNextSave`.

**Cost.** The state gains the key `r`. A new file that is deleted or renamed before the delayed attempt creates it is downloaded again. It was reproduced only in the simulation.
