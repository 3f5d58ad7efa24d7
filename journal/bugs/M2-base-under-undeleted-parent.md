# M2: a stale base replaced another file under an undeleted parent

**Found by.** An independent test of the metadata path.

**Symptom.** A put by `parent_id` and path, with the base of a file that had been deleted with that parent, replaced another file of the same commit with 200.

**Cause.** The search for former occupants of a path starts at the current incarnation of `parent_id`, and links are keyed by incarnation.

**Fix.** If the parent was undeleted after the target's revision, the base must be the seq since which the path has named the target. That is always safe
([proof](../path-revisions.md)).

**Tests.** `TestBaseOfAFormerIncarnationOfTheParentIsRefused`.

**Cost.** An apply rule of version 2. Such an operation conflicts once even if no other file had the path; `current_revision` gives the base to use.
