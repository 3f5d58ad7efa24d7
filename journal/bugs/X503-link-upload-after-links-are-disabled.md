# X503: an upload committed after all links were disabled

- **Found by** an independent test of the core.
- **How it showed.** An upload through a link that had started before `sharing.max_link_lifetime=0s` added its file 8 s later.
- **Cause.** Only the start of an upload checked the setting.
- **Fix.** The repeated check of the link does too.
- **Tests.** `TestEarlierRequestRespectsALaterChange`, and the script X503.
- **Cost.** None.
