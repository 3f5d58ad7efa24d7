# One background service, and engines that come and go

## The problem

`tessera sync` had a fixed list of directories, and the first error ended all of them. The drive needs an engine for each of a user's namespaces, which change while it runs and are mostly unused.
Editors had to keep a terminal open, and a supersession mark was visible only to someone who looked for it.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Two directories of one namespace, as when a project is both synced and on the drive | Several subscribers for each cursor, and a new key for the registry of siblings; or groups with distinct namespaces | Groups. A second group behaves as a second process did, which was already tested, and the same rule gives one stream for each 1,024 namespaces |
| Which engines to open at a start | All; or only those without a record of a synced close | The record. It is removed with an fsync before an engine opens, so a crash can only open too many |
| A closed engine and remote changes | Catch up at the next use; or stay subscribed | Stay subscribed, because pinned files must be current when the laptop goes offline. At most ten such engines open each second |
| A directory that is absent when the service starts | Create it, as `sync` does; or pause | Pause. The command that adds a directory creates its binding, and the service never does |
| How commands change the service | Requests that carry the change; or a file and a reload | The file, under a lock. The commands then also work while the service is stopped |
| Throttling the read after a reboot | In the read; or when a file leaves the backlog | At the backlog. A slow read would hold a job slot, and delay the download that must verify that file first. The cost is that one large file is read at full speed, and followed by a pause |
| Whom to notify | Every member; or the two authors | The authors. A handover of H.264 makes a mark, so a member of a large project would soon ignore them |
| The source of notifications | The engine's report; or the server's list | The list, when a report's conflicts change, and otherwise at most once a minute for a changing namespace. A report has at most 100 items, has no stable key, and lacks unlisted directories |
| Starting in Windows | A scheduled task; or the `Run` key and a parent that restarts the service | The key. It needs no administrator, and runs under Wine |

Notifications use `gen2brain/beeep`. It passes the body on unescaped, so Tessera escapes markup for Linux, and replaces the characters that are special in XML or PowerShell for Windows.
A notification is recorded after it is shown, so a crash between the two repeats it.

## An idle service

30 directories of 1,020 entries each, in Linux with inotify, on a shared and busy 32-core machine. Each figure covers 30 s. They are indications, not benchmark results.

| Version | CPU, % of one core | Resident memory, MiB |
|---|--:|--:|
| 30 `sync` processes, before the changes below | 12.8 | 289, as proportional set size |
| First service | 3.46, 3.93, 3.80 | 116, 100, 96 |
| Timers aligned to whole seconds, a stall check each second instead of four, and no compaction poller | 0.66, 0.70, 0.63 | 98, 98, 101 |
| No periodic report of an unchanged, synced directory | 0.56, 0.63, 0.70 | 97, 101, 99 |

Just after it had uploaded all 30,000 files, the first service had 234 MiB.

The first profile had 67% of its samples in the Go scheduler and 5% in the engines' steps: the cost was about 480 separate wakeups a second. Pebble's default compaction scheduler made 300 of them.
The three changes of the third row were measured only together. Skipping the report gains nothing measurable at this size. It is kept because a report may take 0.5% of a core for each large directory.
What remains is one step of each engine in each second. Removing that needs every component to report its next deadline.

After a SIGKILL with 64 files of 8 MiB, the verification took 15.0 s, and a save during it reached the server in 0.3 s. With `status --wait` it took 0.9 s. Each was run once.

## What went wrong

- The Windows parent first restarted the service only after a nonzero exit status. Under Wine it did not restart a killed one, so it now restarts the service for as long as the `Run` value exists.
- Wine 8.0 has no Unix sockets, so a service that requires its socket cannot start there. It now syncs without one, and polls its configuration.
- The drive relied on its process exiting after an unmount. In the service, a file that was still open could go on changing a backing directory without an engine. Such writes now fail.
