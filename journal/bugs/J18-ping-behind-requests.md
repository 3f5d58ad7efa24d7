# A slow link was closed as silent

**Found by** the project's own records.

**Symptom.** A connection that needed over 5 s to send its requests failed all its calls.

**Cause.** The ping queued behind the requests.

**Fix.** The server sends an unrequested pong each second while requests arrive, checked every 64 KiB.

**Tests.** `TestRequestInProgressKeepsItsConnectionAlive`.
