package accounts

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

var (
	// ErrInvalidToken is returned by Authenticate for an unknown or revoked token, or a disabled user.
	ErrInvalidToken = errors.New("the token is unknown or revoked, or its user is disabled")
	// ErrUserNotFound is returned by GetUser and ListDevices.
	ErrUserNotFound = errors.New("user not found")
)

// tokenPrefix lets secret scanners recognize a token.
const tokenPrefix = "tsd_"

// Identity is an authenticated device.
type Identity struct {
	User            string
	DeviceID        string
	DeviceName      string
	IsAdministrator bool
	// IsBackup marks a device that has no right of its user, except CanBackUp.
	IsBackup bool
	// Namespace is the only namespace that the device can use, or 0. Such a device is no administrator's.
	Namespace api.NamespaceID
	// CanBackUp is set for every device of an administrator, unless it has a Namespace.
	CanBackUp bool
	// IsOperator marks the device that the bootstrap created. Only it administers the cluster without a quorum of the control group.
	IsOperator bool
	// IsReplayPending is set in a new history until MarkRepeated. An earlier history may have revoked the device.
	IsReplayPending bool
	// ExpiresUnixMs is set for a browser session only.
	ExpiresUnixMs int64
}

// Revocation names devices that have lost access.
type Revocation struct {
	User string
	// DeviceID is empty for all devices of User.
	DeviceID string
}

// NewToken returns a device token with at least 128 random bits.
func NewToken() string { return tokenPrefix + rand.Text() }

// NewDevice returns the record of the device that token authenticates.
func NewDevice(user, name, token string) *Device {
	tokenHash := sha256.Sum256([]byte(token))
	return &Device{Id: formatHashID(tokenHash), User: user, Name: name, TokenHash: tokenHash[:]}
}

// formatHashID returns the public ID of the record whose secret has the given hash.
func formatHashID(hash [sha256.Size]byte) string { return hex.EncodeToString(hash[:10]) }

func computeSecretID(secret string) string { return formatHashID(sha256.Sum256([]byte(secret))) }

// OnRevocation registers a callback that runs after Authenticate has started to refuse a device.
// It must not block. Gateways only.
func (c *Client) OnRevocation(callback func(Revocation)) {
	c.applyMutex.Lock()
	defer c.applyMutex.Unlock()
	c.revocationCallbacks = append(c.revocationCallbacks, callback)
}

// notifyRevocationsLocked runs the callbacks of OnRevocation. The caller holds applyMutex.
func (c *Client) notifyRevocationsLocked(revocations []Revocation) {
	for _, revocation := range revocations {
		for _, callback := range c.revocationCallbacks {
			callback(revocation)
		}
	}
}

// findOrRefresh calls find, and again after a linearizable refresh if the cache has no match.
func findOrRefresh[Key, Value any](ctx context.Context, c *Client, find func(Key) (Value, bool), key Key, notFound error) (Value, error) {
	value, found := find(key)
	if found {
		return value, nil
	}
	if _, err := c.control.Refresh(ctx); err != nil {
		return value, err
	}
	if value, found = find(key); !found {
		return value, notFound
	}
	return value, nil
}

// Authenticate returns the device that owns token. An error other than ErrInvalidToken means that
// the token is not cached and the control group is unavailable. Gateways only.
func (c *Client) Authenticate(ctx context.Context, token string) (Identity, error) {
	return c.AuthenticateHash(ctx, sha256.Sum256([]byte(token)))
}

// AuthenticateHash is Authenticate for a token hash that a gateway has signed. A hash alone proves nothing.
func (c *Client) AuthenticateHash(ctx context.Context, tokenHash [sha256.Size]byte) (Identity, error) {
	return findOrRefresh(ctx, c, c.cache.findIdentity, tokenHash, ErrInvalidToken)
}

// GetUser returns the user called name. Gateways only.
func (c *Client) GetUser(ctx context.Context, name string) (*User, error) {
	return findOrRefresh(ctx, c, c.cache.findUser, name, ErrUserNotFound)
}

// IsUserDisabled reads only the cache. Gateways only.
func (c *Client) IsUserDisabled(name string) bool {
	user, _ := c.cache.findUser(name)
	return user.GetIsDisabled()
}

// ListUsers returns every user, ordered by name. Gateways only.
func (c *Client) ListUsers(ctx context.Context) ([]*User, error) {
	if _, err := c.control.Refresh(ctx); err != nil {
		return nil, err
	}
	return c.cache.listUsers(), nil
}

// ListDevices returns the devices of user that are not revoked, oldest first. Gateways only.
func (c *Client) ListDevices(ctx context.Context, user string) ([]*Device, error) {
	if _, err := c.control.Refresh(ctx); err != nil {
		return nil, err
	}
	if _, found := c.cache.findUser(user); !found {
		return nil, ErrUserNotFound
	}
	return c.cache.listUserDevices(user), nil
}

// CreateUser creates a user on behalf of actor. A repeated call with the same arguments and a
// non-empty idempotencyKey succeeds; otherwise an existing name fails with code AlreadyExists.
func (c *Client) CreateUser(ctx context.Context, actor Identity, idempotencyKey, name string, isAdministrator bool) (*User, error) {
	user := &User{Name: name, IsAdministrator: isAdministrator}
	command := &controlpb.Command{
		CreateUser: user, AuditEvent: actor.NewEvent("user.create", name, fmt.Sprintf("administrator=%t", isAdministrator)),
	}
	command.RequestId = c.deriveSecret(idempotencyKey, "create user", actor.User, actor.DeviceID)
	command.RequestDigest = c.deriveSecret(idempotencyKey, name, command.AuditEvent.Detail)
	receipt, err := c.executeCommand(ctx, command)
	user.CreatedUnixMs = receipt.UnixMs
	return user, err
}

// UpdateUser applies request. It refuses to lock out the last administrator.
func (c *Client) UpdateUser(ctx context.Context, actor Identity, idempotencyKey, name string, request api.UpdateUserRequest) error {
	update := &controlpb.UserUpdate{Name: name, IsAdministrator: request.IsAdministrator, IsDisabled: request.IsDisabled, UnlinksOidcIdentity: request.UnlinkOIDC}
	var details []string
	if update.IsAdministrator != nil {
		details = append(details, fmt.Sprintf("administrator=%t", *update.IsAdministrator))
	}
	if update.IsDisabled != nil {
		details = append(details, fmt.Sprintf("disabled=%t", *update.IsDisabled))
	}
	if update.UnlinksOidcIdentity {
		details = append(details, "unlink_oidc=true")
	}
	return c.executeUserUpdate(ctx, &controlpb.Command{
		RequestId:     c.deriveSecret(idempotencyKey, "update user", actor.User, actor.DeviceID),
		RequestDigest: c.deriveSecret(idempotencyKey, name, strings.Join(details, " ")),
		UpdateUser:    update,
		AuditEvent:    actor.NewEvent("user.update", name, strings.Join(details, " ")),
	})
}

// executeUserUpdate makes an update that gives access conditional on the current user.
// However long it is delayed, it thus cannot undo a later disabling or demotion.
func (c *Client) executeUserUpdate(ctx context.Context, command *controlpb.Command) error {
	update := command.UpdateUser
	if givesAccess := update.GetIsAdministrator() || update.IsDisabled != nil && !*update.IsDisabled; !givesAccess || c.control.Map().GetClusterVersion() < 4 {
		return c.executeAndRefresh(ctx, command)
	}
	if _, err := c.control.Refresh(ctx); err != nil {
		return err
	}
	base, err := c.GetUser(ctx, update.Name)
	if err != nil {
		return err
	}
	update.BaseChangedAt = base.ChangedAt
	if err = c.executeAndRefresh(ctx, command); rpc.GetCode(err) == rpc.AlreadyExists {
		return api.NewProblem(api.CodeUnavailable, "user %q was changed during the request; repeat it", update.Name)
	}
	return err
}

// CreateDevice creates a device of user and returns it with its token, which is not stored.
// With a non-empty retrySecret the token is derived from the arguments, so a repeated call returns
// the same device; retrySecret must then have at least 128 bits that no server stores.
func (c *Client) CreateDevice(ctx context.Context, actor Identity, user, name, retrySecret string) (*Device, string, error) {
	return c.createDevice(ctx, actor, user, name, retrySecret, deviceLimit{})
}

// CreateBackupDevice is CreateDevice for a device that can only read backups. user must be an administrator.
func (c *Client) CreateBackupDevice(ctx context.Context, actor Identity, user, name, retrySecret string) (*Device, string, error) {
	if err := api.CheckClusterVersion(c.control.Map().GetClusterVersion(), 4, "a backup device"); err != nil {
		return nil, "", err
	}
	if owner, err := c.GetUser(ctx, user); err != nil {
		return nil, "", err
	} else if !owner.IsAdministrator {
		return nil, "", api.NewProblem(api.CodeForbidden, "user %q is not an administrator, so it cannot have a backup device", user)
	}
	return c.createDevice(ctx, actor, user, name, retrySecret, deviceLimit{isBackup: true})
}

func (c *Client) createDevice(ctx context.Context, actor Identity, user, name, retrySecret string, limit deviceLimit) (*Device, string, error) {
	label, detail := "device token", name
	if limit.isBackup {
		label, detail = "backup device token", name+" backup=true"
	} else if limit.namespace != 0 {
		label, detail = "device token of "+limit.namespace.String(), name+" namespace="+limit.namespace.String()
	}
	secret, salt := c.deriveSecret(retrySecret, label, user, name), rand.Text()
	device := limit.newDevice(user, name, tokenPrefix+c.applySalt(secret, salt))
	receipt, err := c.executeCommand(ctx, &controlpb.Command{
		RequestId: c.deriveSecret(retrySecret, "create device"), RequestDigest: computeSecretID(tokenPrefix + secret), Salt: salt,
		CreateDevice: device, AuditEvent: actor.NewEvent("device.create", user+"/"+device.Id, detail),
	})
	token := tokenPrefix + c.applySalt(secret, receipt.Salt)
	device = limit.newDevice(user, name, token)
	device.CreatedUnixMs = receipt.UnixMs
	return device, token, err
}

// applySalt returns the secret that a command with salt creates; a retry takes the salt from the receipt. Once that is
// deleted, the same request creates another secret, so it cannot restore a revoked one. Version 1 has no salt.
func (c *Client) applySalt(secret, salt string) string {
	if salt == "" {
		return secret
	}
	return c.deriveSecret(secret, "salt", salt)
}

// deriveSecret returns a secret that is a function of the arguments, or random if retrySecret is empty.
func (c *Client) deriveSecret(retrySecret string, inputs ...string) string {
	if retrySecret == "" {
		return rand.Text()
	}
	return c.control.Map().Secret.DeriveAccountSecret(retrySecret, inputs...)
}

// RevokeDevice invalidates a device's token. It refuses to lock out the last administrator.
func (c *Client) RevokeDevice(ctx context.Context, actor Identity, user, deviceID string) error {
	return c.executeAndRefresh(ctx, &controlpb.Command{
		RevokeDevice: &Device{Id: deviceID, User: user}, AuditEvent: actor.NewEvent("device.revoke", user+"/"+deviceID, ""),
	})
}

func (c *Client) executeCommand(ctx context.Context, command *controlpb.Command) (*controlpb.Receipt, error) {
	command.RequestId = cmp.Or(command.RequestId, rand.Text())
	command.UnixMs = c.clock.Now().UnixMilli()
	receipt, err := c.control.Execute(ctx, command)
	if err == nil && receipt.RequestDigest != command.RequestDigest {
		err = api.NewProblem(api.CodeIdempotencyKeyReused, "the idempotency key was used for a different request")
	}
	return receipt, err
}

// executeAndRefresh makes command take effect on this gateway before it returns.
func (c *Client) executeAndRefresh(ctx context.Context, command *controlpb.Command) error {
	if _, err := c.executeCommand(ctx, command); err != nil {
		return err
	}
	_, err := c.control.Refresh(ctx)
	return err
}

// AdministratorName is the user that the bootstrap of a cluster creates.
const AdministratorName = "admin"

// OperatorDeviceName is the device of AdministratorName that the bootstrap creates.
const OperatorDeviceName = "bootstrap"

// FormatOperatorName returns the user that a restore creates for an operator's device if AdministratorName has lost its rights.
// A request cannot create such a pair, because it needs the user before the gateway chooses the device's ID.
func FormatOperatorName(deviceID string) string {
	return fmt.Sprintf("%s-%.12s", AdministratorName, deviceID)
}
