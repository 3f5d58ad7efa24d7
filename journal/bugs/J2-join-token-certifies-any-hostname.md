# J2: a join token obtained a certificate for any hostname

Found by a code review. Every device that trusts `ca.pem` accepts such a certificate, for any site and for ever.

**Cause.** A metadata node signed the hostnames of the request.

**Fix.** The token's own certificate lists the names from `--gateway-host`, and a metadata node signs only those and loopback addresses. The token has no server usage, so it cannot serve those names itself.
A token without the flag, such as one for storage nodes, yields no certificate that a remote device accepts.

Name constraints in the authority were rejected: an existing cluster cannot change its `ca.pem`, and a new name would need a new authority.
A token still enrolls nodes under any ID and role but metadata, which is its purpose, so it stays a secret.

**Test.** `TestJoinTokenCertifiesOnlyItsGatewayHosts`. **Cost.** `init` and `join-token` need the flag for gateways. Existing certificates stay valid.
