# `TesseraStorageFullSoon` resolved when the cluster was full

**Found by** an independent test of the operator's tools.

**Symptom.** Every save got 507, and no critical alert fired.

**Cause.** An estimate of 0 also meant "no growth", and was exported as +Inf. Several alarms had no rule.

**Fix.** The gauge is 0 when full disks leave no writable bytes. `TesseraSavesRefused` covers `unwritable`, and `TesseraClusterAlarm` the other alarms without a rule.

**Tests.** `TestFullClusterHasNoTimeLeftUntilSavesAreRefused`, `deploy/monitoring/alerts_test.yaml`.
