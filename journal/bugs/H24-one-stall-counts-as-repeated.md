# H24: one pause of a gateway refused slow uploads for 5 s

**Found by** an independent test of the fix for [M51](M51-one-stall-refuses-slow-uploads.md).

**Cause.** The confirmations that queued during the pause arrived together, and the second counted as a repeated delay.

**Fix.** Late confirmations within one confirmation interval count once.

**Test.** `TestConfirmationsThatQueuedInOneStallCountAsOneDelay`.

**Cost.** The gate can react to an overload one confirmation later.
