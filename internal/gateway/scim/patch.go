package scim

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/elimity-com/scim"
	scimfilter "github.com/elimity-com/scim/filter"
	"github.com/elimity-com/scim/schema"
	"github.com/scim2/filter-parser/v2"
)

// operation is a validated step of a PATCH, on one attribute of a core schema.
type operation struct {
	op string
	// name and subName have the client's spelling. subName and elementFilter may be empty.
	name, subName string
	elementFilter filter.Expression
	value         any
}

func (o *operation) isRemoval() bool { return o.op == scim.PatchOperationRemove }

func convertOperations(steps []scim.PatchOperation) (operations []operation) {
	for _, step := range steps {
		if path := step.Path; path != nil {
			subName := cmp.Or(path.AttributePath.SubAttributeName(), path.SubAttributeName())
			unescapeStrings(path.ValueExpression)
			operations = append(operations, operation{step.Op, path.AttributePath.AttributeName, subName, path.ValueExpression, step.Value})
		}
	}
	return operations
}

// applyOperation changes the attributes of a user.
func applyOperation(attributes map[string]any, step operation) {
	attribute, _ := userSchema.Attributes.ContainsAttribute(step.name)
	name := cmp.Or(attribute.Name(), schema.CommonAttributeExternalID)
	subAttribute, _ := attribute.SubAttributes().ContainsAttribute(step.subName)
	step.subName = subAttribute.Name()
	switch {
	case attribute.MultiValued():
		elements, _ := attributes[name].([]any)
		attributes[name] = patchElements(elements, step, attribute)
	case step.isRemoval() && step.subName == "":
		delete(attributes, name)
	case attribute.HasSubAttributes():
		attributes[name] = patchObject(attributes[name], step)
	default:
		attributes[name] = step.value
	}
}

// patchObject returns the complex value, which may be nil, after step.
func patchObject(value any, step operation) map[string]any {
	object := map[string]any{}
	previous, _ := value.(map[string]any)
	changes, _ := step.value.(map[string]any)
	switch maps.Copy(object, previous); {
	case step.isRemoval():
		delete(object, step.subName)
	case step.subName != "":
		object[step.subName] = step.value
	default:
		maps.Copy(object, changes)
	}
	return object
}

func getElementValue(element any) string {
	object, _ := element.(map[string]any)
	for name := range object {
		if strings.EqualFold(name, "value") {
			return getText(object, name)
		}
	}
	return ""
}

func patchElements(elements []any, step operation, attribute schema.CoreAttribute) (patched []any) {
	if step.elementFilter == nil && step.subName == "" {
		listed, isList := step.value.([]any)
		if isList && step.op != scim.PatchOperationReplace {
			patched = slices.DeleteFunc(elements, func(element any) bool {
				return slices.ContainsFunc(listed, func(other any) bool { return getElementValue(other) == getElementValue(element) })
			})
		}
		if step.isRemoval() {
			return patched
		}
		return append(patched, listed...)
	}
	validator, hasMatch := scimfilter.NewFilterValidator(step.elementFilter, schema.Schema{Attributes: attribute.SubAttributes()}), false
	for _, element := range elements {
		if object, _ := element.(map[string]any); step.elementFilter != nil && validator.PassesFilter(object) != nil {
			patched = append(patched, element)
		} else if hasMatch = true; !step.isRemoval() || step.subName != "" {
			patched = append(patched, patchObject(element, step))
		}
	}
	// Entra ID sets `emails[type eq "work"].value` whether or not the user has that element.
	if !hasMatch && !step.isRemoval() {
		element := map[string]any{}
		if elementType, isRequired := findRequiredText(step.elementFilter, "type"); isRequired {
			element["type"] = elementType
		}
		patched = append(patched, patchObject(element, step))
	}
	return patched
}
