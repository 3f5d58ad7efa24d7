# M16: a name with a lone surrogate was rewritten

**Found by.** An independent test of the metadata path.

**Symptom.** It was stored with U+FFFD, and then matched other names.

**Cause.** `encoding/json` replaces escaped surrogates.

**Fix.** Made earlier: [strict-input.md](../strict-input.md). The original reproduction gets 400 for both requests.

**Tests.** `TestUnknownFieldsAndParametersAreRefusedByName`.
