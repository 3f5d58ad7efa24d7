# S98: an idle device uploaded omitted files

**Found by.** An independent test of the fixes.

**Symptom.** A colleague had replaced their directory with another.

**Cause.** The exclusion followed the successor. With `--only`, the successor's selection came to cover them.

**Fix.** A directory that is moved aside gets exclusions of its own. Entries on disk that a followed selection would newly include are excluded, with a notice.

**Test.** `TestOmittedFilesStayOmittedWhenAColleagueReplacesTheirDirectory`.

**Cost.** None known.
