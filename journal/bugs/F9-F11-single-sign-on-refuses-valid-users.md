# F9, F11: single sign-on refused valid users

| Symptom | Cause | Fix |
|---|---|---|
| `Ana.Lund@Example.com` could neither sign in as `ana.lund@example.com` nor be created | The lookup was exact, and uniqueness folded the name | The lookup folds too. An exact match wins, and a claim that matches several users of version 1 is refused |
| A linked user with a new, unverified email was refused | The email was checked before the subject | The subject is resolved first. Only a first sign-in reads the name, which must still be verified |
| Entra ID's `xms_edov: "1"` was refused | Only `true` counted | `true` and `1` count, also as strings |
| A second tab made the first tab's sign-in fail | All attempts shared one cookie | Each attempt has a cookie that is named after its `state`. A browser keeps the newest 16 |
| The packaged unit could not receive the client secret | | It reads `/etc/tessera/INSTANCE.env` |

**Folding must not cross domains.** It maps `ß` to `ss`, but `straße.example` and `strasse.example` can have different owners, and one of them could verify an address that claims the other's account.
The domain of a claim may therefore differ only in case and normalization.

**Rejected.** One secret for all attempts of a browser: two tabs that start without a cookie would each set their own.

**Tests.** `TestClaimSelectsTheOnlyEquivalentUser`, the OIDC cases of `TestAccounts`, `test/repro/access/F9-*` and `F11-*`.
