# T246: a move between two local copies of one namespace deletes the file

**Found by** an independent test of streaming and the background service.

**Symptom.** `mv ~/Films/a.mov ~/Tessera/films/a.mov` succeeded, and the file then disappeared from both. It stayed in the history.

**Cause.** Both paths are one file on the server. The destination has the same bytes as before, so it commits nothing, and the source commits a deletion.

**Open.** The search for a destination finds only uncommitted entries. An ordinary deletion has an identical file in the other directory too, so the search would need to know that this one was written again just before the deletion.
