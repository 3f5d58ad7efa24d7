# A short outage ended the suspicion of a truncated member

**Found by** an independent test of [the fix for truncated segments](C48-segment-truncated-in-a-crash.md).

**Symptom.** The member was down for 5 s during its repair. `unchecked_blocks` ended, and after two more faults `node remove` dropped the last copies.

**Cause.** The check found two copies where the map counted two, and the member counted again when it returned.

**Fix and tests.** Those of [H20](H20-outage-explains-copies-that-never-existed.md): the member's return makes the partition suspect again.

**Failed attempt.** First, only the outage of a complete member explained a missing copy. But a member that reconciled while both others were down was complete without having copied anything. In the script's variant `alone`, `node remove` then dropped the last copies of 795 of 1,000 files.
