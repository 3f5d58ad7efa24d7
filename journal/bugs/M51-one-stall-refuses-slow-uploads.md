# M51: one stall of a shard refused slow uploads for 5 s

**Found by** an independent test of the fix for C27.

**Symptom.** After a failover or a stall of 0.6 s, a gateway with 120 uploads/s of 1 s each refused 37% of them for 5 s.

**Cause.** One missed confirmation lowered the gate's limit to 32, which admits about 64 slow requests per second.

**Fix and test.** Those of [M50](M50-shard-outage-refuses-healthy-saves.md), and `test/repro/delivery/M51-*`.

**Cost.** While a shard stalls repeatedly, such uploads are still refused with 429, and clients retry them.
