# D44: `--once` never ended if a package had a spelling alias

**Found by.** An independent test of the sync client.

**Symptom.** A colleague's revision of that package was downloaded again and again.

**Cause.** Aliases are stored by path, so the displaced package had other names than its snapshot.

**Fix.** Aliases follow renames and exchanges, and a staged package gets the real names.

**Test.** `TestSpellingAliasFollowsItsDirectory`.

**Cost.** None known.
