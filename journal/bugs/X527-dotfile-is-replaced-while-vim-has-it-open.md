# X527: a dotfile was replaced while vim had it open

**Found by** an independent test of the clients, with `vim .env`.

**Cause.** Sync looked for the swap file `..env.swp`, but vim adds no second dot.

**Fix.** The name has one leading dot.

**Test.** `TestSwapFileOfADotfileHasOneLeadingDot`.

**Cost.** `env` and `.env` share that name, so a colleague's change of one also waits while the other is open.
