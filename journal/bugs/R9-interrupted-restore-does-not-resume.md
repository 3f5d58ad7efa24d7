# R9: a restore that is interrupted early cannot be resumed 20 minutes later

Found by an independent test of the operator's tools. The repeated command said that group 1 holds other data.

**Cause.** The groups existed but were not reserved yet, and each shard's leader wrote its periodic age command.

**Fix.** A node writes no such command until it has a map, which a restore commits last. **Test.** `TestShardStaysEmptyUntilTheClusterHasAMap`. **Cost.** None.
