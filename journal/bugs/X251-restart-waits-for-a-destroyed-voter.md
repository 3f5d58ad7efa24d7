# X251: a restart of all voters waited for one that was declared destroyed

- **Found by** an independent test of the operator's tools, as the remainder of U31.
- **Cause.** Without a spare, the removed node stayed a Raft member. A restarted replica needs an answer from every other member, and the declaration applies only to one recovery.
- **Fix.** The leader removes one such voter from a membership of three or five. A commit then needs as many voters as before, and the map keeps the vacancy, with its alarm, for a replacement.
  The command waits up to 8 s for that change. Without the wait the script still failed, because it kills the voters at once.
- **Rejected.** Storing the declaration would count the voter as empty in every later recovery, also with a disk that precedes its last vote.
- **Test.** `TestVotersRestartWithoutOneThatWasRemovedAsDestroyed`, and the script X251.
- **Cost.** None. A second destroyed voter of five stays a member, because three voters would commit on two disks. A restart then needs the command again.
