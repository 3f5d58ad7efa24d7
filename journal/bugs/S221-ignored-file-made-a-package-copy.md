# S221: a write to an ignored file made a copy of an unedited package

**Found by.** An independent test of b836eaf, which copied ignored files for [J8](J8-package-atomicity.md).

**Symptom.** A `.DS_Store` was written between the last check and the exchange. Without hard links, two of four saves left a conflict copy. No data was lost.

**Cause.** The displaced package differed from its snapshot, which includes ignored files.

**Fix.** b836eaf is reverted. On those volumes ignored files are left out of the comparison, and renamed into the new package after the exchange.

**Test.** The variant `copied` of the script.

**With hard links** an older bug left a recovered copy. The write reached both packages, so the exchange was undone, and the assembly then differed from its snapshot too.
That comparison now takes the current metadata of each file whose inode is also in the user's package. See `TestWriteToALinkedMemberKeepsNoAssembly` and the variant `linked`.

**Cost.** The assembly is still kept if such a file is open for writing during that comparison.

**After the exchange** a file manager can create a new `.DS_Store` before the old one is renamed there. The first version of that rename then kept a recovered package, which the variant `copied` showed. Such system metadata is now dropped; any other ignored file is kept.
