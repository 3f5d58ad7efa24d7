// Package scim serves SCIM 2.0 (RFC 7643, RFC 7644) on the accounts of the cluster. The library
// github.com/elimity-com/scim routes, parses and validates requests. The caller authenticates an administrator.
//
// Invariant: what removes access is applied before the response, so that no other part of a request can prevent
// that. The stores apply it first, and applyRemovals applies it for a request that is invalid.
package scim

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/elimity-com/scim"
	scimerrors "github.com/elimity-com/scim/errors"
	"github.com/elimity-com/scim/optional"
	"github.com/elimity-com/scim/schema"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
)

const (
	// Prefix is the URL path of the service.
	Prefix        = "/scim/v2"
	maxPageLength = 1000
)

var (
	userSchema, groupSchema = newUserSchema(), schema.CoreGroupSchema()

	serviceConfig = scim.ServiceProviderConfig{
		MaxResults: maxPageLength, SupportFiltering: true, SupportPatch: true,
		AuthenticationSchemes: []scim.AuthenticationScheme{{
			Type: scim.AuthenticationTypeOauthBearerToken, Name: "Bearer token", Description: "A device token of an administrator", Primary: true,
		}},
	}
)

// Entra ID sends the booleans "True" and "False".
func init() { schema.SetAllowStringValues(true) }

// Request is one SCIM request.
type Request struct {
	Accounts *accounts.Client
	Actor    accounts.Identity
	// Origin is the scheme and host by which the client reached the gateway.
	Origin string
	// ConfirmRevocation returns nil once neither a restore nor a partition can hide a committed removal of access.
	ConfirmRevocation func(context.Context, accounts.Revocation) error
	// ConvertError returns the API's response for an error.
	ConvertError func(context.Context, error) *api.Problem

	// temporaryError replaces the response of the library, which has no status 429 or 503.
	temporaryError error
	// hasAppliedRemovals is set once a store has ended the access that the request removes.
	hasAppliedRemovals bool
}

// Serve writes the response to request, whose body has been read, or returns an error after which the client should retry.
func (r *Request) Serve(writer http.ResponseWriter, request *http.Request, body []byte) error {
	server, err := scim.NewServer(&scim.ServerArgs{ServiceProviderConfig: &serviceConfig, ResourceTypes: []scim.ResourceType{
		{ID: optional.NewString("User"), Name: "User", Endpoint: "/Users", Handler: resourceHandler{r, userStore{r}}, Schema: userSchema},
		{ID: optional.NewString("Group"), Name: "Group", Endpoint: "/Groups", Handler: resourceHandler{r, groupStore{r, selectsMembers(request)}}, Schema: groupSchema},
	}}, scim.WithBaseURL(r.Origin+Prefix))
	if err != nil {
		return err
	}
	request = request.Clone(request.Context())
	request.URL.Path = strings.TrimSuffix(strings.TrimPrefix(request.URL.Path, Prefix), "/")
	query := request.URL.Query()
	filterText, filterError := normalizeFilter(query.Get("filter"))
	body, steps, bodyError := normalizeBody(request.Method, body)
	writer = responseWriter{writer, r, func() {
		if request.Method != http.MethodPost && len(steps) > 0 && !r.hasAppliedRemovals {
			_ = r.convertFailure(request, r.applyRemovals(request.Context(), request.URL.Path, steps)) // It sets temporaryError.
		}
	}}
	if err := cmp.Or(bodyError, filterError); err != nil {
		refusal := scimerrors.CheckScimError(err, request.Method)
		writer.Header().Set("Content-Type", "application/scim+json")
		writer.WriteHeader(refusal.Status)
		_ = json.NewEncoder(writer).Encode(refusal) // It fails only if the client has disconnected.
		return r.temporaryError
	}
	query.Set("filter", filterText)
	request.Body, request.URL.RawQuery = io.NopCloser(bytes.NewReader(body)), query.Encode()
	server.ServeHTTP(writer, request)
	return r.temporaryError
}

func newRefusal(scimType scimerrors.ScimType, format string, arguments ...any) error {
	return scimerrors.ScimError{Status: http.StatusBadRequest, ScimType: scimType, Detail: fmt.Sprintf(format, arguments...)}
}

// responseWriter discards the response once the request has a temporaryError.
type responseWriter struct {
	http.ResponseWriter
	request *Request
	// handleInvalidRequest runs before status 400 is written.
	handleInvalidRequest func()
}

func (w responseWriter) WriteHeader(status int) {
	if status == http.StatusBadRequest {
		w.handleInvalidRequest()
	}
	if w.request.temporaryError == nil {
		w.ResponseWriter.WriteHeader(status)
	}
}

func (w responseWriter) Write(data []byte) (int, error) {
	if w.request.temporaryError != nil {
		return len(data), nil
	}
	return w.ResponseWriter.Write(data)
}

// store holds one type of resource.
type store interface {
	createResource(ctx context.Context, attributes scim.ResourceAttributes) (scim.Resource, error)
	getResource(ctx context.Context, id string) (scim.Resource, error)
	listResources(ctx context.Context, parameters scim.ListRequestParams) (scim.Page, error)
	replaceResource(ctx context.Context, id string, attributes scim.ResourceAttributes) (scim.Resource, error)
	patchResource(ctx context.Context, id string, operations []operation) (scim.Resource, error)
	deleteResource(ctx context.Context, id string) error
}

// resourceHandler implements scim.ResourceHandler.
type resourceHandler struct {
	*Request
	store
}

func (h resourceHandler) Create(request *http.Request, attributes scim.ResourceAttributes) (scim.Resource, error) {
	resource, err := h.createResource(request.Context(), attributes)
	return resource, h.convertFailure(request, err)
}

func (h resourceHandler) Get(request *http.Request, id string) (scim.Resource, error) {
	resource, err := h.getResource(request.Context(), id)
	return resource, h.convertFailure(request, err)
}

func (h resourceHandler) GetAll(request *http.Request, parameters scim.ListRequestParams) (scim.Page, error) {
	page, err := h.listResources(request.Context(), parameters)
	return page, h.convertFailure(request, err)
}

func (h resourceHandler) Replace(request *http.Request, id string, attributes scim.ResourceAttributes) (scim.Resource, error) {
	resource, err := h.replaceResource(request.Context(), id, attributes)
	return resource, h.convertFailure(request, err)
}

func (h resourceHandler) Patch(request *http.Request, id string, operations []scim.PatchOperation) (scim.Resource, error) {
	resource, err := h.patchResource(request.Context(), id, convertOperations(operations))
	return resource, h.convertFailure(request, err)
}

func (h resourceHandler) Delete(request *http.Request, id string) error {
	return h.convertFailure(request, h.deleteResource(request.Context(), id))
}

func (r *Request) convertFailure(request *http.Request, err error) error {
	if _, isSCIMError := errors.AsType[scimerrors.ScimError](err); isSCIMError || err == nil {
		return err
	}
	problem := r.ConvertError(request.Context(), err)
	failure := scimerrors.ScimError{Status: problem.Status, Detail: problem.Detail}
	switch {
	case problem.Code == api.CodeAlreadyExists:
		failure.ScimType = scimerrors.ScimTypeUniqueness
	case problem.Status == http.StatusBadRequest:
		failure.ScimType = scimerrors.ScimTypeInvalidValue
	case problem.Status >= http.StatusTooManyRequests:
		r.temporaryError = problem
	}
	return failure
}

func newResource(id, externalID string, createdUnixMs int64, attributes scim.ResourceAttributes) scim.Resource {
	if attributes["id"] = id; externalID != "" {
		attributes["externalId"] = externalID
	}
	return scim.Resource{ID: id, Attributes: attributes, Meta: scim.Meta{Created: new(time.UnixMilli(createdUnixMs).UTC())}}
}

// getText returns "" for an absent attribute.
func getText(attributes map[string]any, name string) string {
	text, _ := attributes[name].(string)
	return text
}
