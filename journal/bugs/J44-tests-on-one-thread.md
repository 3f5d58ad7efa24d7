# J44: the shard and control tests ran on one thread

**Found by** a review of the tests' history. Go's race detector aborts when two threads run timers of one `synctest` bubble, so both packages set `GOMAXPROCS(1)`, in every build.

**Fix.** The limit applies only with the race detector. `make test-simulations` runs both packages again without it, on all threads. Each passed 20 such runs on a loaded machine.

**Cost.** About 20 s of tests, beside the simulations. Data races that need two threads at once are still found only by the tests on real processes.
