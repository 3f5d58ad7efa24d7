# Rotation of TLS session ticket keys

## Problem

Gateways share ticket keys so that a failover costs no full handshake ([reconnection](reconnection.md)). There was one key, created by `init` and stored
in the credentials of every node. It was not in metadata backups. `crypto/tls` resumes TLS 1.3 only with a new key exchange, so the key did not decrypt
recorded traffic, except for someone who can also break P-256. But a resumed handshake has no certificate: whoever once read the disk of any storage node
could impersonate a gateway to resuming devices, without a time limit.

## Options

| Option | Objection |
|---|---|
| Derive a daily key from the permanent one, or by a hash chain | A leaked key yields all later keys |
| Random keys in the control group's state | They reach Raft logs, snapshots and backups |
| Random keys in the control leader's memory | Each election needs a handover, and a starting gateway accepts connections before it has a leader |
| **Each gateway encrypts with a random key of its own, and sends its keyring to the others** | Needs no agreement and no control group. Chosen |

Only the last was built.

## Design

- A gateway takes a new key at its start, every 6 hours, and when another gateway is removed. At a rotation it sends the key before it encrypts with it.
- It keeps a key for 7 more days, the ticket lifetime of `crypto/tls`. A device with one idle stream holds a ticket that old. A shorter retention would
  not help against a leaked key, because the device decides how long it offers a ticket.
- Keys are only sent, to the gateways of the map: when one of those changes, and every 30 s. No RPC returns a key, and a received key never encrypts.
- The keyring is also in the file `ticket-keys`. My first design had it only in memory, but after a power loss every device would then have paid an
  aborted and a full handshake. The file adds little exposure, because the gateway already stores the key of its certificate.

## What remains

A leaked keyring allows impersonation for the tickets issued until the next rotation, so for at most 7 days and 6 hours.
A leaked node certificate still cannot be revoked, and its holder can register as a gateway if it reaches the node ports.
The run with 60,000 reconnections was not repeated.
