# A7: anonymous requests could stall for ever and block sign-in

**Found by.** A review of release 596f63c.

**Symptom.** A stalled body stayed open, and link downloads made sign-in get 429.

**Fix.** Made earlier: such a body has 10 s, and links have their own share of requests.

**Tests.** `TestAnonymousStallsTimeOutAndDoNotBlockSignIn`.
