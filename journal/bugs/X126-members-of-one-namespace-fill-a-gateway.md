# X126: the members of one namespace filled a gateway

**Found by** an independent test of failover and admission.

**Symptom.** 1,100 members downloaded a new render over slow links. They took all 4,096 request slots, and every save of an unrelated user got 429.

**Cause.** A request counted toward its namespace's half only if its user had finished another one there in the last minute. That rule keeps a non-member from using up the share.

**Fix.** A bulk download that has passed its access check proves the membership itself, and is admitted again as a member's before its first byte. A file's download also waits for bulk credit as a member's.
Uploads, and downloads of blocks while they wait for that credit, still count only after an earlier request.

**Test.** `TestFirstDownloadsOfMembersTakeOnlyTheShareOfTheirNamespace` in `internal/gateway/httpapi`, and the script X126.

**Cost.** A member's first bulk download at a gateway passes admission once more. Beyond the namespace's half it gets 429, as later ones did.
