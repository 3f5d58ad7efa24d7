# W11: a node could start before its injected faults applied

**Found by.** A reading of the test harness for races. No failure was observed.

**Cause.** Only a goroutine read the fault file, and nothing ordered its first read before the node opened its disk or its connections. Several tests set a full disk, slow reads or a partition and then start the node.

**Fix.** The process also reads the file during initialization. `TestConditionsApplyBeforeTheFirstPoll` fails without that.

**Cost.** None. Release builds lack this code.
