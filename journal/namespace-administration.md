# Administering every namespace

## The problem

To hand over the project of someone who had left, an administrator had to create a device for that user. The audit log then named the wrong person, and the administrator could read everything.

## Decisions

- **A flag in the command, and a list in the state machine.** The gateway sets `is_administrator` only for some endpoints, and the shard honours it only for some commands and queries. A mistake in one of the two lists opens no content.
  `GET` of a namespace still gives 404 to an administrator who is no member, because sync takes that answer as the end of a membership.
- **The list is in the order of IDs.** In the order of names, every page would scan every head, so a whole list would take quadratic time; an index of names would need a migration and a rule for splits.
  By ID, a page reads only its heads, and a cursor is valid in any shard. A search is still a scan, in parallel over the shards. The CLI and the browser sort what they have received.
- **A rename could have taken a name.** A name means the namespace to which the user committed first. Its owner could rename it to `payroll`, and receive what the user then saved under that name.
  The head now has the time of the rename, and a renamed namespace never wins over one that had the name before.
- **The refusal of an archived namespace is recorded,** like that of a lock, so it is final for its key and released clients handle it. That of a quota is not, so clients cancel the key as they do for `storage_full`.

[usage-and-quotas](usage-and-quotas.md#measurements) has the times.
