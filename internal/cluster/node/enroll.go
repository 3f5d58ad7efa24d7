package node

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/base/retry"
	"github.com/tessera-drive/tessera/internal/cluster/node/nodepb"
	"github.com/tessera-drive/tessera/internal/transport/pki"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	methodEnroll   rpc.Method = 700
	methodDescribe rpc.Method = 701

	retryDelay = time.Second
)

// obtainCredentials returns the node's credentials, and the authority's if this node holds them.
func obtainCredentials(ctx context.Context, config *Config, logger *slog.Logger) (own, authority *pki.Credentials, err error) {
	stored, err := loadCredentials(config.CredentialsDirectory, logger)
	switch {
	case err != nil && !errors.Is(err, os.ErrNotExist):
		return nil, nil, err
	case err == nil && stored.IsAuthority():
		own, err = stored.IssueNodeCredentials(config.NodeID, string(config.Role), config.listHostnames())
		return own, stored, err
	case config.Role == RoleMetadata:
		return nil, nil, fmt.Errorf("a metadata node needs the %s of \"tessera init\" in %s", pki.SecretFileName, config.CredentialsDirectory)
	case err == nil && isCertificateOf(stored.Certificate, config.NodeID, config.Role) &&
		!slices.ContainsFunc(config.listHostnames(), func(name string) bool { return stored.Certificate.VerifyHostname(name) != nil }):
		return stored, nil, nil
	}
	if config.JoinToken == "" {
		return nil, nil, fmt.Errorf("%s holds no certificate for this node's --id, role and --url; pass --join-token", config.CredentialsDirectory)
	}
	if own, err = enroll(ctx, config, logger); err != nil {
		return nil, nil, fmt.Errorf("join the cluster: %w", err)
	}
	return own, nil, saveCredentials(own, config.CredentialsDirectory)
}

// enroll exchanges the join token for a certificate, waiting until a seed answers.
func enroll(ctx context.Context, config *Config, logger *slog.Logger) (*pki.Credentials, error) {
	token, err := pki.ParseJoinToken(config.JoinToken)
	if err != nil {
		return nil, err
	}
	key, err := pki.GenerateKey()
	if err != nil {
		return nil, err
	}
	request := &nodepb.EnrollRequest{NodeId: config.NodeID, Role: string(config.Role), Hostnames: config.listHostnames()}
	if request.PublicKey, err = x509.MarshalPKIXPublicKey(key.Public()); err != nil {
		return nil, err
	}
	pool := rpc.NewPool(rpc.PoolOptions{ClusterID: token.ClusterID(), TLS: token.NewPeerTLSConfig()})
	defer pool.Close()
	for time.Now().Before(token.Certificate.NotAfter) {
		var response nodepb.EnrollResponse
		err := pool.Call(ctx, config.Seeds[rand.N(len(config.Seeds))], methodEnroll, request, &response)
		if err == nil {
			certificate, err := x509.ParseCertificate(response.Certificate)
			return &pki.Credentials{Authority: token.Authority, Certificate: certificate, Key: key}, err
		}
		if ctx.Err() != nil || rpc.GetCode(err) != rpc.Unavailable {
			return nil, err
		}
		logger.Warn("waiting for a seed to accept the join token", "error", err)
		time.Sleep(retryDelay)
	}
	return nil, fmt.Errorf("join token expired at %s; create another with \"tessera join-token\"", token.Certificate.NotAfter)
}

// OpenAdministrativePool returns a pool for a process that is not a node, using
// the authority in credentialsDirectory. The caller closes it.
func OpenAdministrativePool(credentialsDirectory string, isPlaintext bool) (*rpc.Pool, error) {
	newPool, err := LoadAdministrativeDialer(credentialsDirectory, isPlaintext)
	if err != nil {
		return nil, err
	}
	return newPool(), nil
}

// LoadAdministrativeDialer is OpenAdministrativePool for a caller that needs several pools.
func LoadAdministrativeDialer(credentialsDirectory string, isPlaintext bool) (newPool func() *rpc.Pool, err error) {
	authority, err := pki.LoadAuthority(credentialsDirectory)
	if err != nil {
		return nil, err
	}
	credentials, err := authority.IssueNodeCredentials("operator", string(roleOperator), nil)
	if err != nil {
		return nil, err
	}
	options := rpc.PoolOptions{ClusterID: credentials.ClusterID()}
	if !isPlaintext {
		options.TLS = credentials.NewPeerTLSConfig()
	}
	return func() *rpc.Pool { return rpc.NewPool(options) }, nil
}

// registerHandlers serves Describe, and enrollment if authority is not nil.
func registerHandlers(runtime *Runtime, authority *pki.Credentials) {
	runtime.Server.Handle(methodDescribe, func(request *rpc.Request) {
		request.Reply(&nodepb.Description{
			NodeId: runtime.NodeID, Role: string(runtime.Role), Domain: runtime.Domain, Site: runtime.Site, Host: runtime.Host, Address: runtime.Address,
		}, nil)
	})
	if authority == nil {
		return
	}
	rpc.HandleUnary(runtime.Server, methodEnroll, func(ctx context.Context, request *nodepb.EnrollRequest) (*nodepb.EnrollResponse, error) {
		if role := Role(request.Role); role != RoleStorage && role != RoleGateway {
			return nil, rpc.Errorf(rpc.PermissionDenied, "role is %q, but a join token enrolls only storage nodes and gateways", role)
		}
		if err := pki.CheckJoinHostnames(rpc.GetPeerCertificate(ctx), request.Hostnames); err != nil {
			return nil, rpc.Errorf(rpc.PermissionDenied, "%v", err)
		}
		publicKey, err := x509.ParsePKIXPublicKey(request.PublicKey)
		if err != nil {
			return nil, rpc.Errorf(rpc.InvalidArgument, "parse public_key: %v", err)
		}
		certificate, err := authority.SignNodeKey(request.NodeId, request.Role, request.Hostnames, publicKey)
		if err != nil {
			return nil, err
		}
		runtime.Logger.Info("issued a node certificate", "subject", request.NodeId, "role", request.Role, "hostnames", request.Hostnames)
		return &nodepb.EnrollResponse{Certificate: certificate.Raw}, nil
	})
}

// Describe returns the identity and location of the node at address, waiting for it to start.
func Describe(ctx context.Context, pool *rpc.Pool, address string) (description *nodepb.Description, err error) {
	err = retry.Do(ctx, retryDelay, rpc.IsUnavailable, func() (err error) {
		description, err = RequestDescription(ctx, pool, address)
		return err
	})
	return description, err
}

// RequestDescription is Describe without retries.
func RequestDescription(ctx context.Context, pool *rpc.Pool, address string) (*nodepb.Description, error) {
	description := new(nodepb.Description)
	return description, pool.Call(ctx, address, methodDescribe, nil, description)
}
