package localcluster

import "syscall"

// Windows cannot pause a process by signal, so os.Process.Signal refuses these.
const pauseSignal, resumeSignal = syscall.Signal(-1), syscall.Signal(-1)
