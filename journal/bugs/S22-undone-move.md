# S22: an undone move had no notice

**Found by.** An independent test of the sync client.

**Symptom.** Opposite moves of two directories reverted one silently.

**Cause.** Nothing reported a local move that lost.

**Fix.** Every such move gives a notice.

**Test.** `TestUndoneMoveHasANotice`.

**Cost.** None known.
