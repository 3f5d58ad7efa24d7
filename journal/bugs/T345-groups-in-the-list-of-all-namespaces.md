# T345, T346: groups in the list of all namespaces

`namespace list --all --member USER` omitted access through a group, so an administrator could conclude that a user had none (T345). The query now carries that user's groups.

A deleted group stayed among a namespace's 1,000 groups (T346). Sharing with a group now first removes the deleted ones. Removing them at the deletion would need every shard, and would miss one that is unavailable.
