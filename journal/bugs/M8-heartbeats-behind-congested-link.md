# M8: a gateway sent heartbeats while its feed was far behind

**Found by.** An independent test of the metadata path.

**Symptom.** Behind a congested link, deliveries were up to 20 s late in the release. Filtered feeds hid that trigger; with the busy namespace watched too, 4 of
80 were late, by up to 6.8 s.

**Cause.** A confirmation counted from its arrival, however long it had queued.

**Fix.** Each feed message has the sender's monotonic time since the start of its stream. The gateway compares intervals, allowing 0.1% of drift, and dates each
confirmation back by its delay. A feed that stays over 750 ms late moves to another replica. The slowest delivery then took 1.3 s.

**Tests.** `TestRegularButDelayedConfirmationsEndStreams` and `TestDelayEstimateFollowsQueueingButNotClockDrift`.

**Cost.** One field between nodes. A gateway that is 3 s behind for lack of CPU now closes its streams too.
