# S140: keeping a fragment of a package deletes its other members

**Found by.** A lead, followed up in nine simulated conflicts of packages and then on the real programs.

**Symptom.** A colleague renames a package. A program creates the old path again and writes one member there, which is listed as a conflict. `resolve --keep copy` replaces the whole package with it. The other members stay in the history.

**Cause.** The save at the old path counts as a whole version.

**Fix.** A package that is listed as a conflict without a conflict name was written into an empty path, so nothing shows that it is whole.
The command and the browser refuse to keep it while it lacks a file of the original, and name that file. The user adds the files, or deletes the original first.
A copy with a conflict name was a device's whole package, and is not checked.

**Test.** `TestHistoryCommands/a_fragment_does_not_replace_its_package`, `TestFragmentDoesNotReplaceItsPackage`, and the script.

**Rejected or failed.** Sync cannot decide: a whole save that drops a member, and a new document of that name, leave the same state.
Adding the missing members would mix two documents in those cases. Not listing the save would leave a silent fork.
Checking every copy would refuse the common conflict in which the colleague has added a member.

**Cost.** Keeping a whole save at a former path that lacks a member, or such a conflict copy after a rename, takes one more command.
