# T293: a stub stayed blocked after its content had returned

**Found by.** New seeds of the sync simulation (8100787, with drives).

**Symptom.** After a cluster restore, a drive's change of a stub was blocked until a restart, although another device had resubmitted that content.

**Cause.** The drive kept the missing blocks of its refused commit, and took them for proof that the content was gone.

**Fix.** For a stub, that list holds only until the file has another revision on the server.

**Test.** That seed. A change of the random stream removes its coverage.
