# X312 and X262: the S3 client trusted a proxy, and waited without a timeout

- **Found by** an independent review of the contracts with libraries (X312), and a test of scenarios from public bug reports (X262).
- **How it showed.** A proxy's maintenance page counted as a stored pack, and its 404 as a damaged one. One listing whose body stalled blocked the run, whose lease then refused all later runs.
- **Cause.** The library accepts any 200, maps any 404 to an absent key, and bounds only the wait for headers. By reading, it also took a page for an empty listing.
- **Fix.** The transport fails, and so retries, each response that lacks the form of S3: an ETag after a write, the requested range, or the expected XML element. A connection ends after a minute without a byte.
- **Rejected.** Deleting the lease would end the refusal of a second run, which the manual promises, and leave the first one blocked.
- **Tests.** `TestResponseOfAProxyIsRetried`, `TestStalledListingIsRetried`, and the scripts X312 and X262.
- **Cost.** Each page of a listing is parsed twice. It was not measured.
