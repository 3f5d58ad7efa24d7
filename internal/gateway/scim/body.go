package scim

import (
	"encoding/json"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"github.com/elimity-com/scim"
	scimerrors "github.com/elimity-com/scim/errors"
	"github.com/elimity-com/scim/schema"
)

var (
	// coreURIPattern matches the prefix of a qualified attribute, in any case (RFC 7644, section 3.10).
	coreURIPattern = regexp.MustCompile(`(?i)^urn:ietf:params:scim:schemas:core:2\.0:(User|Group)(:|$)`)
	// attributePathPattern matches a well-formed path, with or without a schema URI.
	attributePathPattern = regexp.MustCompile(`(?i)^(urn:[^\s\[]+|[a-z$][\w$-]*)($|[.\[])`)
)

type patchRequest struct {
	Schemas    []string
	Operations []patchStep
}

// patchStep is an operation that has not been validated.
type patchStep struct {
	Op, Path string
	Value    any
}

// normalizeBody returns the body that the library reads, and its changes of stored attributes. Despite an error, steps has those that could be decoded.
func normalizeBody(method string, body []byte) (normalized []byte, steps []patchStep, err error) {
	switch method {
	case http.MethodPatch:
		return normalizePatch(body)
	case http.MethodPost, http.MethodPut:
		return normalizeResource(body)
	}
	return body, nil, nil
}

// normalizeResource removes the schema URI from the attributes of body, which the library would otherwise discard.
func normalizeResource(body []byte) (normalized []byte, steps []patchStep, err error) {
	var resource map[string]any
	if json.Unmarshal(body, &resource) != nil {
		return nil, nil, scimerrors.ScimErrorInvalidSyntax
	}
	steps = appendStoredSteps(nil, patchStep{Op: scim.PatchOperationReplace, Value: resource})
	stored := map[string]any{"schemas": resource["schemas"]}
	for index, step := range steps {
		if step.Value == nil && strings.EqualFold(step.Path, "members") { // RFC 7643, section 2.5, equates null with an empty list.
			steps[index].Value = []any{}
		}
		stored[step.Path] = steps[index].Value
	}
	normalized, err = json.Marshal(stored)
	return normalized, steps, err
}

// normalizePatch gives each operation of body a path, and omits those on attributes that are not stored. The library
// would refuse the whole request for one of them, such as Entra ID's "manager", which is a string instead of an object.
func normalizePatch(body []byte) (normalized []byte, steps []patchStep, err error) {
	var request patchRequest
	if json.Unmarshal(body, &request) != nil { // After a field of the wrong type, it decodes the remaining ones.
		err = scimerrors.ScimErrorInvalidSyntax
	} else if len(request.Operations) == 0 {
		err = scimerrors.ScimErrorInvalidValue
	}
	for _, step := range request.Operations {
		if strings.EqualFold(getAttributeName(coreURIPattern.ReplaceAllString(step.Path, "")), "groups") {
			err = newRefusal(scimerrors.ScimTypeMutability, "the groups of a user are read-only; change the members of the group")
		}
		steps = appendStoredSteps(steps, step)
	}
	steps = slices.DeleteFunc(steps, func(step patchStep) bool {
		switch {
		case len(step.Path) > maxFilterBytes:
			err = newRefusal(scimerrors.ScimTypeInvalidPath, "a path has %d bytes, the limit is %d", len(step.Path), maxFilterBytes)
		case step.Op == scim.PatchOperationRemove && strings.EqualFold(getAttributeName(step.Path), "active"):
			err = newRefusal(scimerrors.ScimTypeMutability, "attribute active cannot be removed; replace it with false or true")
		default:
			return false
		}
		return true
	})
	if err != nil {
		return nil, steps, err
	}
	emptyStep := patchStep{Op: scim.PatchOperationAdd, Value: struct{}{}} // The library needs one operation.
	normalized, err = json.Marshal(patchRequest{request.Schemas, append([]patchStep{emptyStep}, steps...)})
	return normalized, steps, err
}

func getAttributeName(path string) string { return path[:strings.IndexAny(path+".", ".[")] }

func appendStoredSteps(steps []patchStep, step patchStep) []patchStep {
	path := coreURIPattern.ReplaceAllString(step.Path, "")
	if values, isObject := step.Value.(map[string]any); isObject && path == "" {
		for _, key := range slices.Sorted(maps.Keys(values)) {
			steps = appendStoredSteps(steps, patchStep{step.Op, key, values[key]})
		}
		return steps
	}
	if isDiscardedPath(path) {
		return steps
	}
	return append(steps, patchStep{strings.ToLower(step.Op), normalizeEscapes(path), step.Value})
}

// isDiscardedPath reports whether path certainly names an attribute that is not stored. A malformed path, or
// one of an unknown core schema, may be meant for a stored attribute, so it is left for the library to refuse.
func isDiscardedPath(path string) bool {
	name := getAttributeName(path)
	_, isOfUser := userSchema.Attributes.ContainsAttribute(name)
	_, isOfGroup := groupSchema.Attributes.ContainsAttribute(name)
	isStored := isOfUser || isOfGroup || strings.EqualFold(name, schema.CommonAttributeExternalID)
	return !isStored && attributePathPattern.MatchString(path) && !strings.Contains(strings.ToLower(name), ":schemas:core:")
}
