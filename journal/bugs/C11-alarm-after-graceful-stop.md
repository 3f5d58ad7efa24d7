# C11: a graceful stop of a metadata node raises an alarm

Found by an independent test of the cluster. Already fixed: a shutdown sets no alarm, which `TestGracefulStopRaisesNoAlarm` checks.
