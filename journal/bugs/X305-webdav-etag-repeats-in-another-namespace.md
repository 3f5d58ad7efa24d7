# X305: an `ETag` repeats in another namespace of the same name

An independent review of contracts with specifications found it. After a new project took the name of a renamed one, a tag from the former authorized a save, or gave 304.

The tag had the file ID, revision and history, but the URL may have only the namespace's name. It now has the namespace's ID too. `testETagOfAnotherNamespace` in `test/webdav` shows it. The cost is that every tag changes once, at the upgrade.
