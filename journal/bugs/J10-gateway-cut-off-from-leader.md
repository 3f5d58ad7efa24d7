# J10: a gateway that reached only followers refused saves

**Found by.** A review of release 596f63c.

**Symptom.** 22 to 46% of its saves got 503.

**Fix.** Made earlier: another replica forwards the request ([half-failed-machines.md](../half-failed-machines.md)).

**Tests.** `TestGatewayThatIsCutOffFromTheLeadersSavesAndRevokes`.
