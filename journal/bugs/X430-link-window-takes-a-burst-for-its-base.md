# X430: the link window took the latency of a burst for its base

**Found by** a run of the tests in a fresh clone: `TestLinkWindowFollowsQueueingAndNotSteadyLatency` failed, and then 7 of 5,200 repetitions did.

**Cause.** Both the window and the test were wrong. A request counted as alone if little was in flight at its admission, even if seven others followed at once. If it finished last, its latency of 0.8 s became the base, in place of 0.1 s.
In 1,799 of 1,800 traced runs the window moved between 7 and 29 MiB on a link of 10 MiB/s, and in the other between 13 and 53 MiB. The test read the window once, after the senders had stopped, when it follows the last bytes in flight.
It therefore reported a window that was too small for one that had been too large, and never saw that the usual 2.9 s of queueing exceeded its own bound.

**Fix.** A request was alone only if no admission in its lifetime found `minLinkWindow` in flight. The test keeps its bounds, and applies them to 1,200 samples during the load. With the fix alone, its single late sample failed in every run.

**Tests.** `TestFirstRequestOfABurstDoesNotRaiseTheBaseLatency`, and the test above.

**Cost.** A gateway whose first requests are a burst with a latency above 1 s shrinks its window to 2 MiB once, to measure the base. That was not timed.
