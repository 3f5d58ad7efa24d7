# S11: an import renamed its source

**Found by.** An independent test of the release. Aliases had fixed the first import; a new script showed the rest.

**Symptom.** The second import of a read-only source with `Audio/` and `audio/` tried to rename `audio`, and failed.

**Cause.** An alias needs the other spelling to be bound to the server's entry. An import keeps no state, so that depended on the order of planning.

**Fix.** A colliding spelling waits until the best match is bound.

**Test.** `TestRepeatedImportKeepsCollidingNames`, and the script.

**Cost.** None known.
