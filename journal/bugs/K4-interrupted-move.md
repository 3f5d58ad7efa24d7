# K4: a repeated move between namespaces nested its copy

- **Found by:** A test of everyday use of the release.
- **Symptom:** The data ended in `big/big`.
- **Fixed earlier:** The copy is staged and resumed ([resumable-tree-moves.md](../resumable-tree-moves.md)).
- **Verified by:** `TestInterruptedMoveBetweenNamespacesResumes`.
