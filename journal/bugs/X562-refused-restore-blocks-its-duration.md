# X562: A refused restore blocked its duration

**Found by** an independent test of the fixes in the file commands.

**How it showed.** A later restore with that duration was refused as incomplete.

**Cause.** The fix of X166 removed its record only after a success.

**Fix.** A restore that is refused before any change removes the record that it wrote.

**Test.** `TestFileCommandsKeepOneState`.

**Cost.** Not measured.
