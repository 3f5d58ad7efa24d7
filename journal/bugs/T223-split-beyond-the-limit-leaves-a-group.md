# T223: each split beyond the limit left a group

Only the parent checked its limit of 256 children, after the map had added the child. Each further `tessera cluster split` therefore left an unused group for ever, and reported only that the split was abandoned.

Fixed. The map refuses the split first, and names the limit. `TestSplitBeyondTheLimitOfChildrenAddsNoGroup` covers it.
