package accounts

import (
	"context"
	"crypto/sha256"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/control/records"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// deviceLimit restricts a new device. At most one field is set.
type deviceLimit struct {
	isBackup  bool
	namespace api.NamespaceID
}

func (l deviceLimit) newDevice(user, name, token string) *Device {
	device := NewDevice(user, name, token)
	if device.IsBackup, device.Namespace = l.isBackup, uint64(l.namespace); l.namespace != 0 {
		inverted := invertTokenHash([sha256.Size]byte(device.TokenHash))
		device.TokenHash = inverted[:]
	}
	return device
}

// invertTokenHash returns the hash under which a device with a namespace is stored. No token has that
// hash, so a release that ignores Device.namespace refuses the device instead of giving it all of its user's rights.
func invertTokenHash(hash [sha256.Size]byte) [sha256.Size]byte {
	for index := range hash {
		hash[index] = ^hash[index]
	}
	return hash
}

// findDeviceLocked returns the device whose token has tokenHash, or nil.
func (a *accountCache) findDeviceLocked(tokenHash [sha256.Size]byte) *Device {
	if device := a.devicesByToken[tokenHash]; device != nil {
		return device
	}
	if device := a.devicesByToken[invertTokenHash(tokenHash)]; device.GetNamespace() != 0 {
		return device
	}
	return nil
}

// CreateLimitedDevice is CreateDevice for a device that can use only the files of namespace, which is not 0.
func (c *Client) CreateLimitedDevice(ctx context.Context, actor Identity, user, name, retrySecret string, namespace api.NamespaceID) (*Device, string, error) {
	if err := api.CheckClusterVersion(c.control.Map().GetClusterVersion(), 4, "a device that is limited to one namespace"); err != nil {
		return nil, "", err
	}
	return c.createDevice(ctx, actor, user, name, retrySecret, deviceLimit{namespace: namespace})
}

// checkActorIsUnlimited refuses every command of a device with a namespace, except its own revocation.
func (w *accountWriter) checkActorIsUnlimited(command *controlpb.Command) error {
	deviceID := command.AuditEvent.GetDeviceId()
	if deviceID == "" || deviceID == command.RevokeDevice.GetId() {
		return nil
	}
	if namespace := records.Read[Device](w.batch, prefixDevice+deviceID).GetNamespace(); namespace != 0 {
		return rpc.Errorf(rpc.PermissionDenied, "device %s is limited to the files of namespace %s", deviceID, api.NamespaceID(namespace))
	}
	return nil
}
