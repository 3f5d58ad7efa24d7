# X404: a visitor read a hidden conflict copy

- **Found by:** An independent test of the browser.
- **Symptom:** A copy appeared in a link once its original was deleted or moved out, and always opened by its name.
- **Cause:** Only listings filtered copies, and only beside their original.
- **Fix:** A copy stays hidden until it is resolved, renamed or moved. Every read through a link checks the entry and its ancestors by the listing's rule. A copy that has its original's name, such as an edit of a deleted file, stays visible, because it is the only version of that name.
- **Test:** `TestLinkNeverServesAnUnresolvedConflictCopy`. `TestShareLinkAfterChanges` had required the copy to appear after the deletion, and now requires the opposite.
- **Cost:** One more lookup for each directory between the link and the entry, and for a companion file. Its time was not measured.
