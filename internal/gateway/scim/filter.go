package scim

import (
	"regexp"
	"slices"
	"strings"

	"github.com/elimity-com/scim"
	scimerrors "github.com/elimity-com/scim/errors"
	scimfilter "github.com/elimity-com/scim/filter"
	"github.com/elimity-com/scim/schema"
	"github.com/scim2/filter-parser/v2"
)

var entraFilterPattern = regexp.MustCompile(`^(\w+)\[([^\]]+)\]\.(\w+ eq "(?:[^"\\]|\\.)*")$`)

// rewriteEntraFilter converts Entra ID's filter `emails[type eq "work"].value eq "a"`, which RFC 7644 does not define.
func rewriteEntraFilter(text string) string {
	return entraFilterPattern.ReplaceAllString(text, "$1[$2 and $3]")
}

// selection is the filter of a listing.
type selection struct {
	// validator is nil if every resource is selected.
	validator *scimfilter.Validator
	// attributeNames holds the attributes that the filter reads, in lower case.
	attributeNames []string
}

func newSelection(parameters scim.ListRequestParams, resourceSchema schema.Schema) (selected selection, err error) {
	if parameters.FilterValidator == nil {
		return selected, nil
	}
	resourceSchema.Attributes = slices.Concat(resourceSchema.Attributes, schema.CommonAttributes())
	selected.validator = new(scimfilter.NewFilterValidator(selected.normalizeExpression(parameters.FilterValidator.GetFilter(), resourceSchema), resourceSchema))
	if slices.Contains(selected.attributeNames, "meta") { // An empty result would claim that nothing has changed.
		return selected, scimerrors.ScimErrorInvalidFilter
	}
	return selected, nil
}

// normalizeExpression converts `emails.value eq "a"` and `emails eq "a"` to `emails[value eq "a"]`, the only form that the library evaluates.
func (s *selection) normalizeExpression(expression filter.Expression, resourceSchema schema.Schema) filter.Expression {
	switch typed := expression.(type) {
	case *filter.LogicalExpression:
		typed.Left, typed.Right = s.normalizeExpression(typed.Left, resourceSchema), s.normalizeExpression(typed.Right, resourceSchema)
	case *filter.NotExpression:
		typed.Expression = s.normalizeExpression(typed.Expression, resourceSchema)
	case *filter.ValuePath:
		s.attributeNames = append(s.attributeNames, strings.ToLower(typed.AttributePath.AttributeName))
	case *filter.AttributeExpression:
		path := typed.AttributePath
		s.attributeNames = append(s.attributeNames, strings.ToLower(path.AttributeName))
		if attribute, _ := resourceSchema.Attributes.ContainsAttribute(path.AttributeName); attribute.MultiValued() {
			if typed.AttributePath = (filter.AttributePath{AttributeName: "value"}); path.SubAttribute != nil {
				typed.AttributePath.AttributeName, path.SubAttribute = *path.SubAttribute, nil
			}
			return &filter.ValuePath{AttributePath: path, ValueFilter: typed}
		}
	}
	return expression
}

func (s *selection) isSelected(resource scim.Resource) bool {
	return s.validator == nil || s.validator.PassesFilter(resource.Attributes) == nil
}

// findRequiredText returns the text that expression, which may be nil, requires the attribute called name to equal.
func findRequiredText(expression filter.Expression, name string) (text string, isRequired bool) {
	switch typed := expression.(type) {
	case *filter.LogicalExpression:
		if typed.Operator == filter.AND {
			if text, isRequired = findRequiredText(typed.Left, name); !isRequired {
				text, isRequired = findRequiredText(typed.Right, name)
			}
		}
	case *filter.AttributeExpression:
		if typed.Operator == filter.EQ && strings.EqualFold(typed.AttributePath.AttributeName, name) {
			text, isRequired = typed.CompareValue.(string)
		}
	}
	return text, isRequired
}

func (s *selection) getExpression() filter.Expression {
	if s.validator == nil {
		return nil
	}
	return s.validator.GetFilter()
}

// newPage converts the requested part of records.
func newPage[Record any](records []Record, parameters scim.ListRequestParams, convert func(Record) scim.Resource) scim.Page {
	page := scim.Page{TotalResults: len(records), Resources: []scim.Resource{}}
	records = records[min(parameters.StartIndex-1, len(records)):]
	for _, record := range records[:min(parameters.Count, len(records))] {
		page.Resources = append(page.Resources, convert(record))
	}
	return page
}
