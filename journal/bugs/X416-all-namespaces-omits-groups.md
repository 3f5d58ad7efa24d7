# X416: All namespaces counted a group as one member, and omitted owner groups

- **Found by** an independent test of the browser.
- **Cause.** The shard's summary skipped groups, whose names and sizes only the control group knows.
- **Fix.** A summary has its groups with their roles, and the gateway adds their names and sizes. The lists show the users and the sum of the groups' sizes separately, because a user may be in both. `member_count` keeps its value for released clients, and `user_count` is new.
- **Test.** The step "the lists show disabled owners and groups" of `TestPagesStateTheTruth`, and the script X416.
- **Cost.** One lookup for each group of a listed namespace. A page ends early after 10,000 groups.
