# H37: `--plaintext` dialed any address

**Found by** an independent test of the servers' promises, as a lead.

**Symptom.** With `--plaintext`, a node or an operator's command connected without TLS to seeds that were not on loopback (PA16).

**Cause.** Only the addresses that a node listens on were checked.

**Fix.** The connection pool, through which nodes and commands dial, refuses other addresses when it has no TLS configuration.

**Test.** `TestPlaintextPoolDialsOnlyLoopbackAddresses`.

**Cost.** None: a plaintext node listens only on loopback.
