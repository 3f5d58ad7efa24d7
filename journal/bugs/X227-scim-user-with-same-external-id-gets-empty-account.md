# X227: a returning SCIM user got an empty account

- **Found by:** An independent test of the connectors.
- **Symptom:** A deleted user who was assigned again under a new `userName` got a second account.
- **Cause:** The former account was searched only after a collision of names.
- **Fix:** A creation first looks for a deleted user with its `externalId`. Among several, which 7b4767fc could create, the name decides, or the request gets status 409.
- **Test:** `TestSCIMRemovalsAndMatching`.
- **Cost:** One more read of the control group for each creation with an `externalId`. Its time was not measured.
