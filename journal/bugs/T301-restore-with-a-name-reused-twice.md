# T301: after a restore, a drive renamed entries whose names had been reused twice

The independent check restored a metadata backup while two sync clients and a drive had seen every commit. The drive gave conflict names to current directories, for every member, and deleted entries returned.

A device that lists only some directories cannot tell a lost deletion from an entry that it never had, so it consults its record of departures. That record kept only the last entry to leave each name. Once a second entry had left, the backup's entry counted as new, and it collided with the current one.

Fixed. When another entry leaves the same name, the state keeps one small key with the earlier file ID. `TestRestoreRenamesNothingOnALazyDeviceWhoseNamesWereReusedTwice` covers it.
