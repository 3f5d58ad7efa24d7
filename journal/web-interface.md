# Web interface, sign-in and share links

Problem: phones and contractors have only a browser, gateways are stateless, and the save path must not get slower.
The choices below were made by reasoning. Only the chosen designs were built, and none was benchmarked. A request with a
bearer token gains two comparisons (empty header, session expiry) and no allocation, lock or clock read.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Session | A device with an expiry, so caching, revocation and closing of streams apply unchanged. | A signed cookie needs its own revocation list. A token in `localStorage` cannot authenticate `img`, `video` or `EventSource`. |
| CLI sign-in | The page creates an invitation and redirects to loopback. | The device authorization grant needs provider support or pending state in the cluster, and its code can be phished remotely. |
| Invitation storage | One record for each user, which bounds the state without a sweep. The code has a MAC, so guesses cause no Raft entry. | Records by hash need a lookup RPC and cleanup. |
| Link check | A linearizable read of the control group for each request. Cost: links need its quorum. | A cache on every gateway grows the account deltas and delays revocation. |
| Live updates | The stream only invalidates; the page reloads its visible rows at most twice a second. Cost: three or four reads for each reload. | Applying changes in JavaScript would duplicate name folding and subtree moves. |
| Upload | One `PUT`. Cost: no resume. | Block uploads would duplicate both chunkers in JavaScript. |
| Save latency | Each heartbeat subtracts a minute-old snapshot of the existing histogram. | A sliding-window summary takes a lock on every save. |

## First ideas that were wrong

- **The displayed revision as the base of an upload.** With live updates it is always current, so every stale upload would overwrite.
  The base is the revision that this browser last downloaded. That still fails if the user downloads the newer revision to look at it and then uploads
  the older edit, so a file with an mtime before the download causes a prompt. An older edit that is saved again after that download has a newer mtime,
  so downloading a second revision also causes one. The cost is a prompt for an edit of that second download, which looks the same.
- **Keeping the focus only in unchanged rows.** A save by someone else replaced the focused row, and the next key went to the body. With 600 ms between focus
  and Enter, "upload after two downloads" failed. A retry in the test (00f42ef) only hid this, and was reverted. The focus now moves to the row with the same ID.
  Conflict cards still lose it, because their buttons commit at once against versions that the user has not yet seen.
- **Sessions counted as ordinary devices.** The last administrator could revoke the only token and be locked out when the session expired. They have their own counter.
- **Page tokens passed through a share link.** A token contains a seq, so a visitor could list deleted names. The gateway signs them.
- **`SameSite` alone against CSRF.** It treats other ports and sibling subdomains as the same site.

Screenshots at 375 and 1280 pixels showed two defects that the assertions had passed: tabs wrapped when the conflict count appeared, and an error
from the sign-in page stayed visible after a successful sign-in.
