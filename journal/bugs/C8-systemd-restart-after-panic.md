# C8: systemd does not restart a process that panicked

Found by an independent test of the cluster. Already fixed: the units no longer exclude exit status 2, which `TestSystemdUnitsRestartAfterPanic` checks.
