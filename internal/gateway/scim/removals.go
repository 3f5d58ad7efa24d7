package scim

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"github.com/elimity-com/scim"
	"github.com/scim2/filter-parser/v2"
)

// applyRemovals applies those steps of an invalid request that remove access. resourcePath is /Users/ID or /Groups/ID.
func (r *Request) applyRemovals(ctx context.Context, resourcePath string, steps []patchStep) error {
	operations := parseSteps(steps)
	if id, isUser := strings.CutPrefix(resourcePath, "/Users/"); isUser && isDeactivation(operations) {
		users := userStore{r}
		user, err := users.findVisibleUser(ctx, id)
		if err != nil {
			return err
		}
		return users.disableUser(ctx, user.Name)
	}
	if id, isGroup := strings.CutPrefix(resourcePath, "/Groups/"); isGroup {
		var change groupChange
		for _, step := range operations {
			// An invalid addition may have been meant to keep members that an earlier step removes.
			if change.addOperation(step) != nil && !step.isRemoval() {
				change.removesOthers = false
			}
		}
		_, err := groupStore{Request: r}.removeMembers(ctx, id, change)
		return err
	}
	return nil
}

// parseSteps omits the steps whose op or path is invalid. The values of the result are not validated.
func parseSteps(steps []patchStep) []operation {
	var parsed []scim.PatchOperation
	for _, step := range steps {
		path, err := filter.ParsePath([]byte(step.Path[:min(len(step.Path), maxFilterBytes)]))
		if err != nil || path.AttributePath.URI() != "" || !slices.Contains([]string{scim.PatchOperationAdd, scim.PatchOperationRemove, scim.PatchOperationReplace}, step.Op) {
			continue
		}
		if object, isObject := step.Value.(map[string]any); isObject && step.Op == scim.PatchOperationRemove {
			step.Value = []any{object}
		}
		parsed = append(parsed, scim.PatchOperation{Op: step.Op, Path: &path, Value: step.Value})
	}
	return convertOperations(parsed)
}

// isDeactivation reports whether the last boolean that operations assign to "active" is false.
func isDeactivation(operations []operation) bool {
	for _, step := range slices.Backward(operations) {
		if !strings.EqualFold(step.name, "active") || step.subName != "" {
			continue
		}
		switch value := step.value.(type) {
		case bool:
			return !value
		case string:
			if isActive, err := strconv.ParseBool(value); err == nil {
				return !isActive
			}
		}
	}
	return false
}
