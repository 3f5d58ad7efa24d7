# A running sync adopts a new login

## Problem

Sync read the profile once. After a revocation, `tessera login` succeeded and sync stayed offline (F7).

## Options

| Option | Result |
|---|---|
| Exit, for a service manager to restart | Sync in a terminal would stop, and a start does not check the cluster or the user |
| Adopt every change of the profile | A login as an administrator, for one command, would take over a working sync |
| Read the profile and the CA file each second while disconnected | Kept. It covers a revoked token, a new authority and a new address with one rule |

## Checks

A namespace ID does not identify a cluster: that of a home namespace is derived from the user's name. Sync would take another cluster for a restored one, and upload the whole directory to it.
The new login must therefore see a synced namespace with the history ID of its cursor. After a restore that fails too, and the status asks for a restart.
A start has the same hazard, so the sync state keeps the cluster's ID, and the engine refuses a gateway that names another.

The user must be the same, or pending changes would be committed in a colleague's name. A process that has never been online does not know its user, and checks only the cluster and the membership.

The client's credentials are replaced in place. Each session then restarts, because its engine has cached the device's identity.
