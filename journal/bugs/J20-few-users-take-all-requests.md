# J20: a few users could hold all of `gateway.max_requests`

**Found by.** A reading of the project's own records.

**Symptom.** Each user could take three quarters of the free slots, so a handful left none.

**Cause.** The shares had no floor.

**Fix.** The last sixteenth of the slots admits only users with fewer than four requests. With the default limit, filling it takes more than 64 users.

**Tests.** `TestSeveralUsersCannotTakeEverySlot`.

**Cost.** Busy users are refused slightly earlier.
