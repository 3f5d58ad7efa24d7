# R10: a restore forgets the removals that the backup holds

Found by an independent test of the operator's tools. A removed gateway registered again after a restore, and served requests.

**Cause.** The restore deleted every record of a gateway or metadata node. **Fix.** It keeps those of removed nodes, unless the restore itself uses the ID.

**Test.** `TestRestoreKeepsRemovalsAndReusesNoFileID`. **Cost.** None.
