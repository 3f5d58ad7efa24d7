package accounts

// Keys of this package in the control group's state; package statemachine declares the others.
// Numbers in keys and counters are big-endian uint64.
const (
	keyAccountVersion  = "av" // counter
	prefixUser         = "au" // name: User
	prefixDevice       = "ad" // device ID: Device
	prefixChange       = "ac" // changed_at: AccountChange
	prefixDeviceCount  = "an" // user name: number of devices that are neither revoked nor restricted
	prefixActiveAdmin  = "aa" // name of an enabled administrator with a device: empty
	prefixSessionCount = "as" // user name: number of restricted devices that are not revoked; see isRestricted
	prefixInvitation   = "ai" // user name: Invitation
	prefixShareLink    = "sl" // namespace ID and link ID: ShareLink
	keyAuditSeq        = "lv" // counter
	prefixAuditEvent   = "le" // seq: AuditEvent
	prefixAuditID      = "li" // ID of an event: its seq

	// Added in version 2.
	keyDeletedVersion    = "ax" // counter: AccountDelta.deleted_version
	prefixFoldedName     = "af" // result of foldUserName: user name
	prefixOIDCIdentity   = "ao" // issuer, NUL, subject: user name
	prefixOrigins        = "ab" // user name, slash, key of a device or share link: IDs of the devices from which it derives, oldest first, separated by spaces
	prefixDailyUsage     = "aq" // kind, slash, scope: DailyUsage
	prefixNamespace      = "nr" // ID of a reserved namespace: a counter, which is added to the ID
	prefixNamespaceCount = "nn" // user name: number of reserved namespaces
	prefixDeletion       = "xd" // Unix milliseconds, and a key to delete at that time: empty

	// Added in version 4.
	prefixOutbox = "ro" // result of formatOutboxKey: RevokedGrant

	prefixGroup           = "gi" // group ID: UserGroup
	prefixFoldedGroupName = "gf" // result of foldUserName: name of a group that is not deleted
	prefixDeviceUse       = "al" // device ID: counter with the time of its last use in Unix milliseconds

	// Added in version 5.
	keySkippedAuditSeqs = "ls" // counter: the seqs that no event has
	keyDroppedAuditSeq  = "ld" // counter: the seq of the last event that was dropped after a skip
)
