# T344: WebDAV commits a body that is shorter than Finder announced

Finder sends a file in chunks, and states its length in `X-Expected-Entity-Length`. A body that ended early but in valid framing, as a proxy can forward it, replaced the file. It now gets status 400.
