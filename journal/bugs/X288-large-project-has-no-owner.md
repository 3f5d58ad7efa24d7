# X288: a project with over 1,024 members was listed without an owner

- **Found by** an independent test of large volumes.
- **Cause.** The summary stopped its search after 1,024 members, without saying so.
- **Fix.** The search continues until it has three owners, or all of them. It decodes the scanned values instead of looking each member up, and the members count toward the bound of one answer, so a page of large projects takes more queries.
- **Test.** `TestSummaryHasAnOwnerWhoFollowsThousandsOfMembers`, and the script X288.
- **Cost.** One summary can scan all members of a namespace, which are at most 100,000.
