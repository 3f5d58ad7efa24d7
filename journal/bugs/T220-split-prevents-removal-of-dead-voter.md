# T220: a split with a dead voter prevented that node's removal

A new group elects its first leader only after each initial voter has answered. `tessera cluster split` was accepted while one voter was dead, and waited for 5 minutes. Meanwhile `tessera node remove` refused the dead node, and advised a forced recovery for the empty group.

Fixed. No split starts while a voter of its parent is down; the request gets a 503 that names the node. If the voter fails before that is detected, a child without entries does not prevent the removal, and the coordinator abandons the split 15 s later.

A short timeout for any voter that is down was rejected: a restart of that length would abandon a split that can finish, and each abandoned split leaves a group for ever.
