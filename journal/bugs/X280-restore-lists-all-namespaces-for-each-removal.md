# X280: after a restore, each repeated removal listed all namespaces of its member

- **Found by** an independent test of large volumes. With 16,000 projects and 4,000 removals of one group, gateways refused saves for 80 s.
- **Cause.** `FindJoinTime` read the member's whole list to find one membership.
- **Fix.** The query names the namespace, and the shard reads only that key. A shard of the earlier release ignores the field and gives the same answer as before, so no cluster version is needed.
- **Test.** `TestFindJoinTimeReadsOneMembership`, and the script X280.
- **Cost.** None.
