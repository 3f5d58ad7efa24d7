# T105: one device with many streams slows its namespace

**Found by** one device that opened 20 watches and read each at 100 KB/s, during an import.

**Symptom.** The import made 30 commits in 40 s, against 324 in 247be6d.

**Cause.** The [delivery limit](../delivery-limits.md) follows the rate of most subscribers, and counted streams. Any viewer could open a majority of them.

**Fix.** Each device counts once.

**Tests.** `TestOneDeviceWithManySlowStreamsDoesNotSlowTheNamespace`. There is no script.
