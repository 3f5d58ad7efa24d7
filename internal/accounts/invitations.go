package accounts

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/control/records"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// SessionSweepInterval is the period at which a gateway revokes the expired sessions.
const SessionSweepInterval = time.Minute

// SessionSweepTimeout bounds the revocations of one sweep, including a leader election.
const SessionSweepTimeout = 5 * time.Second

// dailyInvitationLimit applies to each pair of issuer and invited user.
var dailyInvitationLimit = dailyLimit{"invitations", 1000}

// errInvalidInvitation is the same for every cause, so that it does not reveal which users exist.
var errInvalidInvitation = rpc.Errorf(rpc.PermissionDenied, "the invitation is unknown, expired, replaced or already used")

// CreateInvitation replaces the invitation of user. See CreateDevice for retrySecret.
func (c *Client) CreateInvitation(ctx context.Context, actor Identity, user string, lifetime time.Duration, retrySecret string) (api.Invitation, error) {
	secret, salt := c.deriveSecret(retrySecret, "invitation", user, lifetime.String()), rand.Text()
	deriveCode := func(salt string) string { return c.signInvitationCode(user, c.applySalt(secret, salt)) }
	codeHash := sha256.Sum256([]byte(deriveCode(salt)))
	receipt, err := c.executeCommand(ctx, &controlpb.Command{
		RequestId: c.deriveSecret(retrySecret, "create invitation"), RequestDigest: computeSecretID(deriveCode("")), Salt: salt,
		CreateInvitation: &controlpb.Invitation{
			User: user, CodeHash: codeHash[:], LifetimeMs: lifetime.Milliseconds(), Issuer: actor.User, IssuerDeviceId: actor.DeviceID,
		},
		AuditEvent: actor.NewEvent("invitation.create", user, "lifetime="+lifetime.String()),
	})
	expiresUnixMs := receipt.UnixMs + lifetime.Milliseconds()
	if actor.ExpiresUnixMs != 0 { // An invitation ends with the session that issued it.
		expiresUnixMs = min(expiresUnixMs, actor.ExpiresUnixMs)
	}
	return api.Invitation{User: user, Code: deriveCode(receipt.Salt), ExpiresAt: time.UnixMilli(expiresUnixMs).UTC()}, err
}

// signInvitationCode appends a MAC to secret, so that a gateway refuses a guessed code without a Raft entry.
func (c *Client) signInvitationCode(user, secret string) string {
	const macLength = 10
	return secret + "-" + c.deriveSecret(secret, "invitation MAC", user)[:macLength]
}

// RedeemInvitation deletes an invitation and creates a device, which is a browser session if
// sessionLifetime is positive. A repeated call with the same non-empty idempotencyKey returns the
// same device and token.
func (c *Client) RedeemInvitation(ctx context.Context, request api.SignInRequest, sessionLifetime time.Duration, idempotencyKey string) (*Device, string, error) {
	secret, _, _ := strings.Cut(request.Code, "-")
	if !hmac.Equal([]byte(request.Code), []byte(c.signInvitationCode(request.User, secret))) {
		return nil, "", errInvalidInvitation
	}
	if err := c.checkReplayed(ctx); err != nil {
		return nil, "", err
	}
	token := tokenPrefix + c.deriveSecret(idempotencyKey, "redeem", request.User, request.Code, request.DeviceName, sessionLifetime.String())
	codeHash := sha256.Sum256([]byte(request.Code))
	command := &controlpb.Command{CreateDevice: NewDevice(request.User, request.DeviceName, token), InvitationCodeHash: codeHash[:]}
	return command.CreateDevice, token, c.executeSignIn(ctx, command, "invitation", sessionLifetime)
}

func (c *Client) executeSignIn(ctx context.Context, command *controlpb.Command, method string, sessionLifetime time.Duration) error {
	device := command.CreateDevice
	if sessionLifetime > 0 {
		device.ExpiresUnixMs = c.clock.Now().Add(sessionLifetime).UnixMilli()
	}
	command.RequestId = device.Id
	command.AuditEvent = Identity{User: device.User}.NewEvent("sign_in."+method, device.User+"/"+device.Id, device.Name)
	receipt, err := c.executeCommand(ctx, command)
	device.CreatedUnixMs = receipt.UnixMs
	return err
}

// isSessionExpired requires that the caller holds a.mutex.
func (a *accountCache) isSessionExpired(device *Device) bool {
	return device.ExpiresUnixMs != 0 && (a.clock.Now().UnixMilli() >= device.ExpiresUnixMs || isSessionEnded(device, a.users[device.User]))
}

// revokeExpiredSessions runs until ctx ends. Authenticate already refuses an expired session;
// revoking it also ends its streams and removes it from the caches.
func (c *Client) revokeExpiredSessions(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(SessionSweepInterval):
		}
		var err error
		var unstored []Revocation
		sweepContext, cancel := context.WithTimeout(ctx, SessionSweepTimeout)
		for _, session := range c.cache.listDevices(c.cache.isSessionExpired) {
			if err == nil {
				_, err = c.executeCommand(sweepContext, &controlpb.Command{RevokeDevice: &Device{Id: session.Id, User: session.User}})
			}
			if err != nil {
				unstored = append(unstored, Revocation{User: session.User, DeviceID: session.Id})
			}
			if rpc.GetCode(err) == rpc.NotFound {
				c.cache.forgetDevice(session)
				err = nil
			}
		}
		cancel()
		if len(unstored) > 0 {
			c.runtime.Logger.Warn("expired sessions were not revoked; only their streams end", "session_count", len(unstored), "error", err)
			c.applyMutex.Lock()
			c.notifyRevocationsLocked(unstored)
			c.applyMutex.Unlock()
		}
	}
}

func (w *accountWriter) createInvitation(invitation *controlpb.Invitation) error {
	user, err := w.readUser(invitation.User)
	if err != nil {
		return err
	}
	if user.IsDisabled {
		return rpc.Errorf(rpc.FailedPrecondition, "user %q is disabled", user.Name)
	}
	if err := w.countDailyUse(dailyInvitationLimit, invitation.Issuer+"/"+user.Name); err != nil {
		return err
	}
	if !w.isVersion1 {
		invitation.AccountVersion = w.version
	}
	if replaced := records.Read[controlpb.Invitation](w.batch, prefixInvitation+user.Name); replaced != nil && w.unixMs < computeExpiryUnixMs(replaced) {
		w.recordRevocation(newInvitationGrant(replaced))
	}
	records.Write(w.batch, prefixInvitation+user.Name, invitation)
	return nil
}

func (w *accountWriter) redeemInvitation(codeHash []byte, device *Device) error {
	key := prefixInvitation + device.User
	invitation := records.Read[controlpb.Invitation](w.batch, key)
	if invitation == nil || !bytes.Equal(invitation.CodeHash, codeHash) || !w.isIssuerAuthorized(invitation) ||
		device.CreatedUnixMs >= computeExpiryUnixMs(invitation) ||
		!hasStayedEnabled(records.Read[User](w.batch, prefixUser+device.User), invitation.AccountVersion) {
		return errInvalidInvitation
	}
	if err := w.createDevice(device, invitation.IssuerDeviceId); err != nil {
		return err
	}
	w.batch.Delete([]byte(key))
	w.recordRevocation(newInvitationGrant(invitation))
	return nil
}

// isInvitationRevocation recognizes a command of buildInvitationRevocation. From version 5 it creates no session, which a limit could refuse.
func isInvitationRevocation(command *controlpb.Command) bool {
	return command.FormatVersion >= 5 && len(command.InvitationCodeHash) > 0 && command.CreateDevice != nil && command.RevokeDevice.GetId() == command.CreateDevice.Id
}

func (w *accountWriter) revokeInvitation(codeHash []byte, user string) error {
	invitation := records.Read[controlpb.Invitation](w.batch, prefixInvitation+user)
	if invitation == nil || !bytes.Equal(invitation.CodeHash, codeHash) {
		return errInvalidInvitation
	}
	w.batch.Delete([]byte(prefixInvitation + user))
	w.recordRevocation(newInvitationGrant(invitation))
	return nil
}

func computeExpiryUnixMs(invitation *controlpb.Invitation) int64 {
	return invitation.CreatedUnixMs + invitation.LifetimeMs
}

func newInvitationGrant(invitation *controlpb.Invitation) Grant {
	return Grant{
		Kind: GrantInvitation, User: invitation.User, ID: hex.EncodeToString(invitation.CodeHash),
		StartUnixNano: computeExpiryUnixMs(invitation) * int64(time.Millisecond),
	}
}

// buildInvitationRevocation returns a command that deletes the invitation of grant and no other, or nil if it has expired at now.
// It redeems the invitation for a session that it revokes at once, because the new history may be at cluster version 3,
// which has no other such command. It fails with errInvalidInvitation if the invitation has ended.
func buildInvitationRevocation(grant Grant, now time.Time) *controlpb.Command {
	codeHash, err := hex.DecodeString(grant.ID)
	if err != nil || len(codeHash) != sha256.Size || now.UnixNano() >= grant.StartUnixNano {
		return nil
	}
	session := NewDevice(grant.User, "revoked invitation", NewToken())
	session.ExpiresUnixMs = now.UnixMilli()
	return &controlpb.Command{
		InvitationCodeHash: codeHash, CreateDevice: session, RevokeDevice: &Device{User: session.User, Id: session.Id},
		AuditEvent: &AuditEvent{Action: "invitation.revoke", Target: grant.User},
	}
}

// isIssuerAuthorized keeps a revoked device or a former administrator from regaining access with
// an invitation that it created earlier.
func (w *accountWriter) isIssuerAuthorized(invitation *controlpb.Invitation) bool {
	if w.checkActor(invitation.IssuerDeviceId) != nil {
		return false
	}
	if invitation.Issuer == invitation.User {
		return true
	}
	issuer := records.Read[User](w.batch, prefixUser+invitation.Issuer)
	return issuer.GetIsAdministrator() && issuer.PromotedAt <= invitation.AccountVersion && hasStayedEnabled(issuer, invitation.AccountVersion)
}

// hasStayedEnabled reports whether user has been enabled at all times since accountVersion.
func hasStayedEnabled(user *User, accountVersion uint64) bool {
	return !user.GetIsDisabled() && user.GetEnabledAt() <= accountVersion
}
