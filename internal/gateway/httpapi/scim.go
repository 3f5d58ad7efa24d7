package httpapi

import (
	"context"
	"net/http"
	"net/url"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/gateway/scim"
)

func init() {
	for _, method := range []string{http.MethodGet, http.MethodPost, http.MethodPut, http.MethodPatch, http.MethodDelete} {
		registerEndpoint(endpoint{pattern: method + " " + scim.Prefix + "/", access: accessAdministrator, acceptsAnyQuery: true, handle: bindHandler(accountEndpoints.serveSCIM)})
	}
}

func (h accountEndpoints) serveSCIM(ctx context.Context, call *call) error {
	if err := api.CheckClusterVersion(h.control.Map().GetClusterVersion(), api.GroupClusterVersion, "SCIM"); err != nil {
		return err
	}
	body, err := call.readBody(api.MaxJSONBytes)
	if err != nil {
		return err
	}
	origin := url.URL{Scheme: "http", Host: call.request.Host}
	if h.isHTTPS() {
		origin.Scheme = "https"
	}
	call.writer.Header()["Cache-Control"] = cacheNoStore
	request := scim.Request{
		Accounts: h.accounts, Actor: call.identity, Origin: origin.String(),
		ConfirmRevocation: func(ctx context.Context, revocation accounts.Revocation) error {
			return h.confirmRevocation(ctx, revocation)
		},
		ConvertError: convertError,
	}
	return request.Serve(call.writer, call.request.WithContext(ctx), body)
}
