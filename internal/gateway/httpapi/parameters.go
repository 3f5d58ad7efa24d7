package httpapi

import (
	"cmp"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/tessera-drive/tessera/api"
)

// repeatableParameter is the only query parameter that may occur more than once.
const repeatableParameter = "cursor"

// parseQuery refuses a malformed query and a parameter that is repeated or is not in
// knownNames. Ignoring one, such as a misspelled revision, would answer another question.
func parseQuery(rawQuery string, knownNames []string) (url.Values, error) {
	if rawQuery == "" {
		return nil, nil
	}
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return nil, api.NewProblem(api.CodeInvalidRequest, "query is malformed: %v", err)
	}
	for name, values := range query {
		if !slices.Contains(knownNames, name) {
			return nil, api.NewProblem(api.CodeInvalidRequest,
				"query parameter %.200q is unknown; this endpoint accepts %s", name, cmp.Or(strings.Join(knownNames, ", "), "none"))
		}
		if len(values) > 1 && name != repeatableParameter {
			return nil, api.NewProblem(api.CodeInvalidRequest, "query parameter %q occurs %d times, expected once", name, len(values))
		}
	}
	return query, nil
}

// getUintParameter returns a query parameter, or 0 if it is absent.
func (c *call) getUintParameter(name string) (uint64, error) {
	if !c.query.Has(name) {
		return 0, nil
	}
	value, err := strconv.ParseUint(c.query.Get(name), 10, 63)
	if err != nil {
		return 0, api.NewProblem(api.CodeInvalidRequest, "parameter %s is %q, expected an integer from 0 to 2^63-1", name, c.query.Get(name))
	}
	return value, nil
}

// getBoolParameter returns false for an absent query parameter, and true for one without a value.
func (c *call) getBoolParameter(name string) (bool, error) {
	value, err := strconv.ParseBool(cmp.Or(c.query.Get(name), strconv.FormatBool(c.query.Has(name))))
	if err != nil {
		return false, api.NewProblem(api.CodeInvalidRequest, "parameter %s is %q, expected true or false", name, c.query.Get(name))
	}
	return value, nil
}

// getLimit returns the limit parameter, within the bounds of package api.
func (c *call) getLimit() (int, error) {
	limit, err := c.getUintParameter("limit")
	if limit == 0 {
		return api.DefaultListLimit, err
	}
	return int(min(limit, api.MaxListLimit)), nil
}
