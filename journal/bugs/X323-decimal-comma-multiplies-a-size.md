# X323: a decimal comma multiplied a size

**Found by** an independent test of the user's commands.

**How it showed.** `namespace quota films 1,5TB` set 15 TB.

**Cause.** The library's parser drops commas.

**Fix.** Every flag, argument and setting that a command takes goes through `bytesize.Parse`, which refuses a comma. A stored setting keeps its meaning, so the nodes, and with them the API for settings, still ignore commas.

**Test.** `FuzzParseRefusesEveryComma`, `TestCommaIsRefusedOnlyInATypedSize` and the script X323.

**Cost.** `1,000MB` is refused too, because it is ambiguous.
