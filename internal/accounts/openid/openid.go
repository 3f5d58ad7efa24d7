// Package openid authenticates users with the authorization code flow of OpenID Connect.
//
// It keeps no state, so any gateway can finish a sign-in that another started. The browser
// holds one secret, the PKCE verifier, from which the state and nonce parameters derive.
package openid

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"github.com/tessera-drive/tessera/internal/base/loopback"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
)

// ClientSecretVariable names the environment variable of a gateway that holds the client secret.
// It is not a setting, because settings reach every node and the audit log.
const ClientSecretVariable = "TESSERA_OIDC_CLIENT_SECRET"

const (
	// EmailClaim is the default of UserClaim.
	EmailClaim      = "email"
	providerTimeout = 15 * time.Second
)

// verificationClaims state that an email is verified. Microsoft Entra ID sends the second, which means that the owner of the address's domain is verified.
var verificationClaims = []string{"email_verified", "xms_edov"}

// trueClaimValues are the encodings of a true verification claim. Entra ID sends "1", and other providers a string or a Boolean.
var trueClaimValues = []string{"true", "1"}

var errMissingClaim = errors.New("a claim is missing")

// Cluster settings.
var (
	Issuer    = settings.Declare("oidc.issuer", "", "Issuer URL of the OpenID Connect provider. Empty disables this sign-in method.", parseIssuer)
	ClientID  = settings.Declare("oidc.client_id", "", "Client ID of the cluster at the OpenID Connect provider.", parseText)
	UserClaim = settings.Declare("oidc.user_claim", EmailClaim,
		"Claim of the ID token that holds the user name. Users must not be able to choose its value. An email must be verified.", parseText)
	CreateUsers = settings.Bool("oidc.create_users", false,
		"Create a user at the first sign-in. Enable it only if everyone whom the provider authenticates may have an account.")
)

func parseText(text string) (string, error) { return text, nil }

func parseIssuer(text string) (string, error) {
	issuer, err := url.Parse(text)
	if text == "" || err == nil && issuer.Host != "" && (issuer.Scheme == "https" || issuer.Scheme == "http" && loopback.ContainsHost(issuer.Hostname())) {
		return text, nil
	}
	return "", errors.New("expected an https URL, or an http URL of a loopback address")
}

// IsConfigured reports whether store names a provider and a client.
func IsConfigured(store *settings.Store) bool {
	return Issuer.Get(store) != "" && ClientID.Get(store) != ""
}

// RelyingParty is the cluster in its role as the provider's client.
type RelyingParty struct {
	Settings    *settings.Store
	RedirectURL string
	// Now gives the time at which an ID token must be valid.
	Now func() time.Time
}

// Attempt is one sign-in. A browser may have several in progress.
type Attempt struct {
	// Location is the provider's authorization URL.
	Location string
	// State is the query parameter with which the provider's redirect names the attempt.
	State string
	// Secret is what FinishSignIn needs from the same browser.
	Secret string
}

// StartSignIn returns a new attempt.
func (r RelyingParty) StartSignIn(ctx context.Context) (Attempt, error) {
	ctx, cancel := context.WithTimeout(ctx, providerTimeout)
	defer cancel()
	_, config, err := r.discoverProvider(ctx)
	if err != nil {
		return Attempt{}, err
	}
	secret := oauth2.GenerateVerifier()
	state := deriveParameter("state", secret)
	location := config.AuthCodeURL(state, oidc.Nonce(deriveParameter("nonce", secret)), oauth2.S256ChallengeOption(secret))
	return Attempt{Location: location, State: state, Secret: secret}, nil
}

// Identity is a person whom the provider has authenticated. Only Issuer and Subject are stable and never reassigned.
type Identity struct {
	Issuer, Subject string
	// ResolveUserName returns the claim that oidc.user_claim names, and fails for an unverified email.
	// Only a subject that is not linked to a user needs it. It may call the provider.
	ResolveUserName func(context.Context) (string, error)
}

// FinishSignIn verifies the query of the provider's redirect.
func (r RelyingParty) FinishSignIn(ctx context.Context, secret string, query url.Values) (Identity, error) {
	if secret == "" || query.Get("state") != deriveParameter("state", secret) {
		return Identity{}, errors.New("parameter state does not belong to a sign-in that this browser started")
	}
	if query.Has("error") {
		return Identity{}, fmt.Errorf("the provider returned error %.100q: %.300q", query.Get("error"), query.Get("error_description"))
	}
	ctx, cancel := context.WithTimeout(ctx, providerTimeout)
	defer cancel()
	provider, config, err := r.discoverProvider(ctx)
	if err != nil {
		return Identity{}, err
	}
	response, err := config.Exchange(ctx, query.Get("code"), oauth2.VerifierOption(secret))
	if err != nil {
		return Identity{}, fmt.Errorf("exchange the authorization code: %w", err)
	}
	encoded, _ := response.Extra("id_token").(string) // Verify refuses an empty string.
	token, err := provider.VerifierContext(ctx, &oidc.Config{ClientID: config.ClientID, Now: r.Now}).Verify(ctx, encoded)
	if err != nil {
		return Identity{}, fmt.Errorf("verify the ID token: %w", err)
	}
	if token.Nonce != deriveParameter("nonce", secret) {
		return Identity{}, errors.New("the nonce of the ID token belongs to another sign-in")
	}
	if token.Subject == "" {
		return Identity{}, errors.New("the ID token has no claim sub")
	}
	resolveUserName := func(ctx context.Context) (string, error) {
		name, err := readUserName(token, UserClaim.Get(r.Settings))
		if !errors.Is(err, errMissingClaim) {
			return name, err
		}
		name, userInfoError := fetchUserName(ctx, provider, response, token.Subject, UserClaim.Get(r.Settings))
		if userInfoError != nil {
			return "", fmt.Errorf("ID token: %w; UserInfo: %w", err, userInfoError)
		}
		return name, nil
	}
	// Google's tokens spell iss in two ways, both of which Verify accepts for the configured issuer.
	return Identity{Issuer: Issuer.Get(r.Settings), Subject: token.Subject, ResolveUserName: resolveUserName}, nil
}

func (r RelyingParty) discoverProvider(ctx context.Context) (*oidc.Provider, *oauth2.Config, error) {
	if !IsConfigured(r.Settings) {
		return nil, nil, fmt.Errorf("setting %s or %s is empty", Issuer.Key, ClientID.Key)
	}
	provider, err := oidc.NewProvider(ctx, Issuer.Get(r.Settings))
	if err != nil {
		return nil, nil, fmt.Errorf("discover the provider: %w", err)
	}
	return provider, &oauth2.Config{
		ClientID: ClientID.Get(r.Settings), ClientSecret: strings.TrimSpace(os.Getenv(ClientSecretVariable)),
		Endpoint: provider.Endpoint(), RedirectURL: r.RedirectURL, Scopes: []string{oidc.ScopeOpenID, "email", "profile"},
	}, nil
}

func deriveParameter(name, secret string) string {
	digest := sha256.Sum256([]byte(name + " " + secret))
	return hex.EncodeToString(digest[:])
}

// fetchUserName reads the claims from the UserInfo endpoint, for a provider that omits them from its ID tokens.
func fetchUserName(ctx context.Context, provider *oidc.Provider, token *oauth2.Token, subject, claim string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, providerTimeout)
	defer cancel()
	userInfo, err := provider.UserInfo(ctx, oauth2.StaticTokenSource(token))
	if err != nil {
		return "", err
	}
	if userInfo.Subject != subject {
		return "", fmt.Errorf("claim sub is %q, expected %q", userInfo.Subject, subject)
	}
	return readUserName(userInfo, claim)
}

// readUserName takes an email and its verification from the same source.
func readUserName(source interface{ Claims(any) error }, claim string) (string, error) {
	var claims map[string]any
	if err := source.Claims(&claims); err != nil {
		return "", err
	}
	name, _ := claims[claim].(string)
	if name == "" {
		return "", fmt.Errorf("%w: %s", errMissingClaim, claim)
	}
	if claim != EmailClaim {
		return name, nil
	}
	for _, verificationClaim := range verificationClaims {
		if value := claims[verificationClaim]; slices.Contains(trueClaimValues, strings.ToLower(fmt.Sprint(value))) {
			return name, nil
		} else if value != nil {
			return "", fmt.Errorf("claim %s of %q is %v, expected true", verificationClaim, name, value)
		}
	}
	return "", fmt.Errorf("%w: one of %v must verify %q", errMissingClaim, verificationClaims, name)
}
