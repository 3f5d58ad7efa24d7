#!/bin/sh
# Creates the account under which the server units run, and hides their configuration, which may hold a join token, from other accounts.
set -e
getent passwd tessera >/dev/null ||
  useradd --system --user-group --home-dir /var/lib/tessera --shell /usr/sbin/nologin tessera
chown root:tessera /etc/tessera
chmod 750 /etc/tessera
# An upgrade may have changed the units.
[ ! -d /run/systemd/system ] || systemctl daemon-reload
