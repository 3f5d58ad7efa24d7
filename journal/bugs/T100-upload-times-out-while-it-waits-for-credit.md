# T100: an admitted upload times out while it waits for credit

**Found by** 16 concurrent `PUT`s of 24 MiB on disks capped at 5 MB/s.

**Symptom.** Four got 503, "the request made no progress for 30s", while the disks wrote at their capacity.

**Cause.** Writes of one namespace wait for credit in order, and each upload queues up to 64 MiB. The gateway's watchdog counted only the request's own finished writes as progress.

**Fix.** A block write suspends that timeout. It has its own, which runs from the last progress of the disks.

**Tests.** `TestProgressTimeoutStartsAfterTheLastSuspendedStep` and `test/repro/storage/T100-upload-times-out-while-it-waits-for-credit`.
