# S13: 1,100 directories in one process used eight cores

An independent test of the release found it. The work that followed the release had fixed it: a process refuses more than 100 directories.
A new script confirms the refusal, and measured 0.08 cores for 100 idle directories (one run). `TestSyncProcess` covers the refusal.
