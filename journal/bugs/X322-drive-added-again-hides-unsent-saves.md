# X322: A drive with another cache directory hid unsent saves

**Found by** an independent test of the first week of use.

**How it showed.** After `service remove` and `mount --background` without the former flag, status said `synced`.

**Cause.** The removal forgot the cache directory.

**Fix.** The user's cache directory records the state directory of each mount point and of the last removed drive. A drive that changes its cache directory is refused while a former one is not synced.

**Test.** `TestDriveRefusesAnotherCacheWhileTheFormerHasUnsentChanges`.

**Cost.** After a crash or reboot, the former cache may have to be mounted once although it has nothing to send.
