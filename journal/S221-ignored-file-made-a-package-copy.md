# S221: a write to an ignored file made a copy of an unedited package

**Found by.** An independent test of b836eaf, which copied ignored files for [J8](J8-package-atomicity.md).

**Symptom.** A `.DS_Store` was written between the last check and the exchange. Without hard links, two of four saves left a conflict copy. No data was lost.

**Cause.** The displaced package differed from its snapshot, which includes ignored files.

**Fix.** b836eaf is reverted, so such a package is again updated file by file on those volumes.

**Test.** The variant `copied` of the script.

**Open.** With hard links the write reaches both packages. The exchange is undone, and the assembly then differs from its snapshot too, so it is kept as a recovered copy: variant `linked`.
Discarding an assembly whose only changed files are shared should fix it. That change removes files, and there was no time for an independent test of it.
