# B32: the browser undeleted a database without its log

- **Found by:** An independent test of the fixes to undeletion.
- **Cause:** Only the command took the companions of a file along.
- **Fix:** That of [D23](D23-undeletion-changes-sibling.md): the server's plan has them.
- **Test:** `TestUndeletedDatabaseHasItsLog`.
