# X321: `sync` with a reused name changed the former namespace

**Found by** an independent test of the first week of use.

**How it showed.** After a rename and a new namespace or directory with the old name, files went to the former one, or were deleted there.

**Cause.** An argument that equaled the stored string was never resolved.

**Fix.** It is resolved at the first connection, before anything is exchanged, so an offline start is covered too. The command ends if the name now means something else. Status names the namespace and the path.

**Test.** `TestSelectionAndBindingCommands`.

**Cost.** Two to five more requests at a start. Repeating `sync --background` needs the server.
