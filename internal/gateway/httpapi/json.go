package httpapi

import (
	"bytes"
	"errors"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/tessera-drive/tessera/api"
)

// maxArrayElements is the number of array elements in the largest valid commit. It bounds the memory
// of a decoded request, in which the three bytes "{}," can become an api.Operation of 250 bytes.
const maxArrayElements = api.MaxOperationsPerCommit + api.MaxRefsPerCommit

func (c *call) readJSON(value any) error {
	body, err := c.readBody(api.MaxJSONBytes)
	if err != nil {
		return err
	}
	return decodeJSON(body, value)
}

// refuseBodyFields accepts only an empty body or a JSON object without fields.
func (c *call) refuseBodyFields() error {
	body, err := c.readBody(maxSmallBodyBytes)
	if err != nil || len(body) == 0 {
		return err
	}
	return decodeJSON(body, &struct{}{})
}

// decodeJSON refuses unknown and repeated fields, and text that is not valid Unicode.
func decodeJSON(encoded []byte, value any) error {
	if hasTooManyElements(encoded) {
		return api.NewProblem(api.CodeTooLarge, "request body has more than %d array elements", maxArrayElements)
	}
	err := json.Unmarshal(encoded, value, json.RejectUnknownMembers(true))
	if semantic, isSemantic := errors.AsType[*json.SemanticError](err); isSemantic && errors.Is(err, json.ErrUnknownName) {
		return api.NewProblem(api.CodeInvalidRequest, "field %.200q is unknown (at %.300q)", semantic.JSONPointer.LastToken(), semantic.JSONPointer)
	}
	if err != nil {
		return api.NewProblem(api.CodeInvalidRequest, "request body is not the expected JSON: %.500s", err)
	}
	return nil
}

// hasTooManyElements counts the elements of all arrays up to the first syntax error.
func hasTooManyElements(encoded []byte) bool {
	if len(encoded) <= 2*maxArrayElements {
		return false // An element and its delimiter take at least two bytes.
	}
	// Detecting duplicates would retain every name. Unmarshal detects them.
	decoder := jsontext.NewDecoder(bytes.NewBuffer(encoded), jsontext.AllowDuplicateNames(true))
	for elementCount := 0; elementCount <= maxArrayElements; {
		parentKind, _ := decoder.StackIndex(decoder.StackDepth())
		token, err := decoder.ReadToken()
		if err != nil {
			return false
		}
		if parentKind == '[' && token.Kind() != ']' {
			elementCount++
		}
	}
	return true
}
