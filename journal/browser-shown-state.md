# Browser actions apply to what was shown

## Problem

The page updates live, and its requests named things by path. A double click revoked a second link, "Break lock" broke the next holder's lock, "Keep deleted" removed
files that it had never shown, and a renamed folder was created again by a running upload. A second camera card replaced the first card's files.

## Decisions

- **IDs instead of paths.** Uploads, new folders and links name a file ID. Locks take the file ID, holder and time as conditions, which the state machine checks; a check in the gateway would leave a race.
- **Replacing always asks.** The old rule took a file as an edit if its mtime was later than the last download or upload. A second card passes that test, and a browser has no better evidence.
  The price is one question for each real edit; one answer can cover a whole upload. A conflict copy is automatic only if another user changed the content, so one's own restore or a rename makes none.
- **Stray clicks are dropped.** A confirmation on every button would also stop them, at the price of a dialog for each conflict. Instead a button ignores the second click of a double click,
  and a click within 500 ms after its row took another row's position. Keys are not affected.
- **Authors are derived when conflicts are listed.** A deletion that loses is recorded as a move of the surviving entry by the deleter, who then appeared on both sides.
  Storing both authors would not correct existing conflicts. The search reads at most 64 records for each side, so in a large folder it can name an earlier author.
- **Types are checked per module.** `checkJs` would cover every imported module, so a module opts in with `// @ts-check`.
