# Deleting revoked devices

A revoked device stayed in the control group for ever, because its record is how a gateway learns of the revocation.
Deleting it after a fixed time is unsafe by itself: a gateway that was absent for longer would accept the token again.

| Option | Verdict |
|---|---|
| Keep a smaller tombstone | Still unbounded |
| A gateway discards its cache after 7 days without contact | The clocks of a paused virtual machine may not advance |
| Each delta names the newest deleted revocation, and a gateway behind it reloads in place | Valid tokens get 401 during the reload, and open streams need a comparison of both caches |
| The same, but that gateway refuses requests and exits | Chosen. It depends on no clock, and a restart is the tested way to load the accounts |

A starting gateway compares with the value in its first page, because its cache never held the devices deleted by then.
Gossip serves only changes after that version, so it cannot hide the gap. Devices revoked in format version 1 stay; their number is fixed.
