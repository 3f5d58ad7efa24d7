package node

import (
	"context"
	"crypto/x509"
	"slices"
	"sync/atomic"

	"github.com/tessera-drive/tessera/internal/transport/pki"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// roleOperator is the role of a command that holds the authority's key. Like a metadata node, which holds it too, it may call every method.
const roleOperator Role = "operator"

// MethodHeartbeat registers a node with the leader of the control group. A node exits if the call fails with code FailedPrecondition.
const MethodHeartbeat rpc.Method = 200

// methodListLeaders is the method of package route with which a node finds that leader.
const methodListLeaders rpc.Method = 600

// methodRange is an inclusive range of RPC methods.
type methodRange struct{ first, last rpc.Method }

var (
	registrationMethods = []methodRange{
		{201, 201}, // control: read changes
		{203, 203}, // control: update the map; the handler accepts only reports from a storage node
		{206, 206}, // control: read the local map
		{290, 290}, // control: read the clock
		{701, 709}, // node: describe
	}
	// methodsByRole lists what nodes without the authority's key may call. The empty role
	// is that of a certificate that names none, until its node has registered.
	methodsByRole = map[Role][]methodRange{
		"": registrationMethods,
		RoleStorage: append([]methodRange{
			{231, 231}, // control: read a cached map
			{250, 250}, // control: probe
			{400, 499}, // chain
			{500, 519}, // repair
		}, registrationMethods...),
		RoleGateway: append([]methodRange{
			{200, 250}, // control
			{300, 399}, // shard
			{400, 499}, // chain
			{601, 602}, // metadata: host status, forced recovery
			{604, 604}, // metadata: declare a node destroyed
			{610, 610}, // backup: export
			{630, 630}, // latency: probe
			{710, 714}, // ticket keys, revocations, announcements
		}, registrationMethods...),
	}
)

// Registration is what the cluster map says about a node ID. It is zero for an unknown ID.
type Registration struct {
	Role      Role
	IsRemoved bool
}

// PeerAuthorizer decides which RPC methods a certificate may call. Its zero value knows no registration.
type PeerAuthorizer struct {
	findRegistration atomic.Pointer[func(nodeID string) Registration]
}

// SetRegistry sets the lookup of registrations, which runs for every request and must not block.
func (a *PeerAuthorizer) SetRegistry(findRegistration func(nodeID string) Registration) {
	a.findRegistration.Store(&findRegistration)
}

// resolveRole returns the role of peer, or an error if the cluster map contradicts its certificate.
func (a *PeerAuthorizer) resolveRole(peer *x509.Certificate) (Role, error) {
	nodeID, role := peer.Subject.CommonName, Role(pki.GetRole(peer))
	var registration Registration
	if find := a.findRegistration.Load(); find != nil && role != roleOperator {
		registration = (*find)(nodeID)
	}
	if registration.IsRemoved {
		// A gateway passes the code on, and its devices must repeat their requests at another one.
		return "", rpc.Errorf(rpc.Unavailable, "node %q was removed from the cluster; use a new node ID", nodeID)
	}
	// Version 1 certificates name no role. A join token could obtain one for the ID of a metadata node.
	if role == "" && registration.Role != RoleMetadata {
		role = registration.Role
	}
	return role, nil
}

func (a *PeerAuthorizer) authorizeMethod(peer *x509.Certificate, method rpc.Method) error {
	if pki.IsJoinCertificate(peer) {
		if method == methodEnroll {
			return nil
		}
		return rpc.Errorf(rpc.PermissionDenied, "a join token may not call method %d", method)
	}
	if method == MethodHeartbeat || method == methodListLeaders {
		// The cached map may precede an import of the node, so only the leader, which reads the map linearizably, may refuse it.
		return nil
	}
	role, err := a.resolveRole(peer)
	if err != nil || role.holdsAuthority() ||
		slices.ContainsFunc(methodsByRole[role], func(allowed methodRange) bool { return allowed.first <= method && method <= allowed.last }) {
		return err
	}
	if role == "" {
		return rpc.Errorf(rpc.Unavailable, "certificate %q names no role, and this node's map has none for it yet", peer.Subject.CommonName)
	}
	return rpc.Errorf(rpc.PermissionDenied, "node %q has role %s, which may not call method %d", peer.Subject.CommonName, role, method)
}

// CheckCallerIdentity fails if the certificate of the RPC in ctx is not that of the node with nodeID and role.
func CheckCallerIdentity(ctx context.Context, nodeID string, role Role) error {
	peer := rpc.GetPeerCertificate(ctx)
	if peer == nil || isCertificateOf(peer, nodeID, role) {
		return nil
	}
	return rpc.Errorf(rpc.PermissionDenied, "the certificate of %s node %q may not act as %s node %q", pki.GetRole(peer), peer.Subject.CommonName, role, nodeID)
}

// CheckCallerIsNotStorage fails unless the RPC in ctx comes from a gateway, a metadata node or an operator.
func (a *PeerAuthorizer) CheckCallerIsNotStorage(ctx context.Context) error {
	peer := rpc.GetPeerCertificate(ctx)
	if peer == nil {
		return nil
	}
	role, err := a.resolveRole(peer)
	if err == nil && (role == RoleStorage || role == "") {
		return rpc.Errorf(rpc.PermissionDenied, "node %q has role %q, which may not change the cluster", peer.Subject.CommonName, role)
	}
	return err
}

// CheckCallerHoldsAuthority fails unless the RPC in ctx, if any, comes from a metadata node or an operator.
func CheckCallerHoldsAuthority(ctx context.Context) error {
	if peer := rpc.GetPeerCertificate(ctx); peer != nil && !Role(pki.GetRole(peer)).holdsAuthority() {
		return rpc.Errorf(rpc.PermissionDenied, "node %q is not a metadata node", peer.Subject.CommonName)
	}
	return nil
}

func (r Role) holdsAuthority() bool { return r == RoleMetadata || r == roleOperator }

func isCertificateOf(certificate *x509.Certificate, nodeID string, role Role) bool {
	certifiedRole := Role(pki.GetRole(certificate))
	return certificate.Subject.CommonName == nodeID && (certifiedRole == role || certifiedRole == "" && role != RoleMetadata)
}
