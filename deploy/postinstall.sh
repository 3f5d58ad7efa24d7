#!/bin/sh
# Creates the account under which the server units run.
set -e
getent passwd tessera >/dev/null ||
  useradd --system --user-group --home-dir /var/lib/tessera --shell /usr/sbin/nologin tessera
