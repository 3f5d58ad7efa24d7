# X308: a `Destination` is cut at an unescaped `#`

An independent review of contracts with specifications found it. A `MOVE` to `Take#2` replaced `Take`, because the URL parser dropped the fragment. A `?` did the same.

Both now get status 400. `testUnescapedDestination` in `test/webdav` shows it. The cost is that a `Destination` cannot have a query.
