# H1: subscriptions wait behind the device's own saves

**Found by** an independent check of recorded requests. A device with a 2 Mbit/s uplink and eight concurrent saves lost its gateway, and then received a colleague's revisions after 16 to 17 s.

**Cause.** A subscription needs request credit, and waited for it in the same queue as commit bodies. Four saves held all 4 MiB until their last bytes were sent.

**Fix.** Subscriptions have their own queue and 256 KiB of credit that no other request may spend, and their frames go first. This also covers `Watcher.Add` and a subscription after a reset. Small reads still wait in order with saves.

**Test.** `TestSubscriptionPrecedesRequestsThatExhaustTheCredit` fails without the fix.

**Cost.** A device has 3.75 MiB of requests in progress instead of 4. The protocol is unchanged.
