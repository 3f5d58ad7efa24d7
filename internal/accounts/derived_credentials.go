package accounts

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/internal/cluster/control/records"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// The holder of a stolen device can create further devices of its user, and share links. Each such
// record therefore lists the devices from which it derives, and the revocation of one of those includes it.

// maxOriginCount bounds that list. It keeps the oldest devices, so that a long chain cannot displace the stolen one.
const maxOriginCount = 64

func formatOriginKey(user, recordKey string) string { return prefixOrigins + user + "/" + recordKey }

// recordOrigins records that the device with creatorID has created the record of user at recordKey.
// It ignores an administrator's device that acts for another user.
func (w *accountWriter) recordOrigins(user, recordKey, creatorID string) {
	if w.isVersion1 || records.Read[Device](w.batch, prefixDevice+creatorID).GetUser() != user {
		return
	}
	inherited, _ := w.batch.Get([]byte(formatOriginKey(user, prefixDevice+creatorID)))
	originIDs := append(slices.DeleteFunc(strings.Fields(string(inherited)), func(deviceID string) bool {
		_, exists := w.batch.Get([]byte(prefixDevice + deviceID))
		return !exists
	}), creatorID)
	w.batch.Set([]byte(formatOriginKey(user, recordKey)), []byte(strings.Join(originIDs[:min(len(originIDs), maxOriginCount)], " ")))
}

// revokeDerivedCredentials revokes what derives from the device of user with deviceID, and counts that in event.
// It spares the device with actorID and what derives from that, so signing out revokes nothing else.
func (w *accountWriter) revokeDerivedCredentials(user, deviceID, actorID string, event *AuditEvent) (hasRevoked bool, err error) {
	if w.isVersion1 || actorID == "" || actorID == deviceID {
		return false, nil
	}
	// Another history may have derived records that this one lacks.
	w.recordRevocation(Grant{Kind: GrantDerived, User: user, ID: deviceID, RevokerID: actorID})
	var recordKeys []string
	prefix := []byte(formatOriginKey(user, ""))
	for key, value := range w.batch.Scan(prefix, kv.PrefixEnd(prefix)) {
		recordKey, originIDs := string(key[len(prefix):]), strings.Fields(string(value))
		if index := slices.Index(originIDs, deviceID); index >= 0 && recordKey != prefixDevice+actorID && !slices.Contains(originIDs[index:], actorID) {
			recordKeys = append(recordKeys, recordKey)
		}
	}
	deviceCount, linkCount := 0, 0
	for _, recordKey := range recordKeys {
		if derivedID, isDevice := strings.CutPrefix(recordKey, prefixDevice); isDevice {
			if err := w.revokeDevice(user, derivedID); err != nil {
				return false, err
			}
			deviceCount++
		} else if link := records.Read[ShareLink](w.batch, recordKey); link != nil {
			w.deleteShareLink(link)
			linkCount++
		}
	}
	if hasRevoked = deviceCount+linkCount > 0; hasRevoked {
		event.Detail = fmt.Sprintf("derived_devices=%d derived_links=%d", deviceCount, linkCount)
	}
	return hasRevoked, nil
}
