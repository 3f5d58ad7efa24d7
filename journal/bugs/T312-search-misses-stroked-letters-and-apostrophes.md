# T312: search missed stroked letters and typographic apostrophes

**Found by.** Following the editors' manual on a cluster of real processes.

**Symptom.** `lodz` did not find `Łódź`, `it's` did not find `it’s`, and `"final poster"` in quotation marks found nothing. Phones type the typographic forms by default.

**Cause.** Folding removed only combining marks, and these characters have no Unicode decomposition.

**Fix.** A table maps them to ASCII, and quotation marks separate words. The index is only in memory, so no stored data changes.

**Test.** The table of matches in `internal/metadata/nameindex`.
