# X701: no alarm while storage nodes run on empty mount points

A run of all regression scripts found it, at 5e485b41 on a machine with eight cores. `C13-disk-not-mounted` restarts three of five storage nodes on empty directories, and reads the status 8 s later. The status was healthy and had no alarm, and 11 of the 120 saves that followed were unreadable once the disks were mounted.

Two further runs of nearly the same code had three alarms, and so did one run each of f5b2e58f and 7b4767fc. The cause is unknown. The alarm may have been late, or may have ended when repair had refilled the nodes. No fix has been tried.
