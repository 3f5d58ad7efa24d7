# S161: one unknown file made a backup count as deliberate

**Found by.** An independent test of the fixes.

**Symptom.** After `cp -r`, every revert was committed.

**Cause.** The fix of S133 exempted reverts that follow an edit. A recreated or never committed file of the backup looks like one.

**Fix.** The exemption is removed.

**Test.** `TestEveryEditBesideASuspectedRevertIsHeld`.

**Cost.** The render of S133 needs a confirmation.
