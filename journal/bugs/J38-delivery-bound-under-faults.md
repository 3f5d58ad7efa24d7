# J38: no default test enforced P7's 5 s under random faults

**Found by.** A second reading of changed fault tests.

**Cause.** The chaos test ignored late deliveries, and `-max-delay` of the independent check defaulted to 0.

**Fix.** Since 8ab93c0, `TestRandomFaultsBreakNoPromise` asserts the bound, and `-max-delay` of `TestPromisesHoldUnderFaults` defaults to 5 s. An independent check delayed every wake in `Hub.Publish` by 6 s, and the first test failed at that assertion.

**Remaining gaps.** The chaos test subtracts the run's longest scheduling delay, even if that occurred at another time. Its exemption for a planned loss of quorum lasts until every metadata node and gateway is ready, not only a quorum.
