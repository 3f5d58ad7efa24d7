# T400, T401: an offline deletion removed another device's identical save

A device saved a file just after losing its connection, and then deleted it. Another device committed the same bytes at that path meanwhile. On reconnecting, the first device deleted that file for everyone. An edit in place of the deletion replaced it without a conflict. In T400 the other device was a second copy of the project, to which the file had been moved.

The first guess was that the other revision counted as the result of the pending commit. That was wrong: the server refuses the commit, and a simulation that scanned the deletion during the outage passed.

A step scans, sends the pending commit, reads the journal, and plans. The commit blocks during an outage, so the plan compared a new journal with a scan from before the deletion. Both sides seemed to have the same bytes, which became the base, and the next scan found a deletion of that base.

Fixed. Before a base takes new data from a local entry, `verifyNewBase` checks the entry's fingerprint on disk, at the cost of one `stat`. If it has changed, the entry is scanned and planned again. A second scan in each step was not built, because it would miss changes that polling has not yet reported. All five variants of `TestChangeDuringACommitKeepsAnIdenticalSaveOfAnotherDevice` fail without the check.
