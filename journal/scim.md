# Provisioning with SCIM

## Problem

An agency of 40,000 people keeps them in Entra ID or Okta. A leaver must lose access without an administrator's help, and neither provider follows RFC 7644 exactly.

## The library

`github.com/elimity-com/scim` routes, parses filters and validates. It does not apply patches, and has no status 503, so those two are ours.

The first version declared the whole core and enterprise schemas. The library then refused a whole `PATCH` because Entra ID sends `manager` as a string, and a deactivation in that request would have been lost with it.
Allowing each known deviation would need one special case per attribute. Instead the schema has only the stored attributes, and operations on all others are dropped before validation.
For the same reason a request applies its removals of access first, although the RFC asks for atomicity.

The library's filters also match nothing for `emails.value eq "a"`, which tells a provider that the user is absent. Such terms are rewritten to `emails[value eq "a"]`.

## Renames

A user's name is in every journal entry and cannot change.

| Option | Result |
|---|---|
| Refuse a new `userName` | The provider repeats the failing request in every cycle |
| Accept and ignore it | A user who has not signed in yet cannot, and whoever gets the old address takes the account |
| Store it as the sign-in name, reserved in the state machine | Chosen. The first OpenID Connect sign-in matches that name |

## Lookups

A provider asks for `userName eq` before each creation. A scan would make the first cycle quadratic, so each gateway's account cache indexes sign-in names and external IDs.
[The measurements](../docs/operators/performance.md#scim) show lookups and deactivations at the same speed with 4,000 and 40,000 users, and creation in linear time.
A full listing is still quadratic, because each page sorts all users: 34 ms a page at 40,000. A run on an idle machine exceeded its time limit and gave no figures.
