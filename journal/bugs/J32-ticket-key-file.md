# J32: the file `ticket-keys` alone authenticated a server

Found by a code review. A gateway of another cluster, given a copy of the file, resumed a device's session.

**Cause.** The keys were plaintext in the data directory, which need not be as protected as the credentials directory.

**Fix.** The file is encrypted with AES-GCM, under a key derived from the private key in the gateway's credentials. Whoever has that can already act as the gateway.
The client also refuses to resume a session if a certificate of its chain has expired; `crypto/tls` checks only the leaf.

**Tests.** `TestKeyFileNeedsTheCredentialsOfItsGateway`, `TestSessionWithAnExpiredIssuerNeedsAFullHandshake`.

**Cost.** Version 3 of the file; version 1 is read and replaced. A gateway with new credentials gets the keys from the others.
