package scim

import (
	"encoding/json"
	"regexp"
	"slices"
	"strings"

	"github.com/elimity-com/scim"
	scimerrors "github.com/elimity-com/scim/errors"
	scimfilter "github.com/elimity-com/scim/filter"
	"github.com/elimity-com/scim/schema"
	"github.com/scim2/filter-parser/v2"
)

// The parser is recursive, and takes about 16 kB of stack for each parenthesis.
const (
	maxFilterBytes       = 8 << 10
	maxFilterParentheses = 200
)

var (
	entraFilterPattern = regexp.MustCompile(`^(\w+)\[([^\]]+)\]\.(\w+ eq "(?:[^"\\]|\\.)*")$`)
	escapePattern      = regexp.MustCompile(`\\(u[[:xdigit:]]{4}|.)`)
)

// normalizeFilter checks the limits of a filter, and converts Entra ID's `emails[type eq "work"].value eq "a"`, which RFC 7644 does not define.
func normalizeFilter(text string) (string, error) {
	if count := strings.Count(text, "("); len(text) > maxFilterBytes || count > maxFilterParentheses {
		return "", newRefusal(scimerrors.ScimTypeInvalidFilter, "the filter has %d bytes and %d opening parentheses, the limits are %d and %d",
			len(text), count, maxFilterBytes, maxFilterParentheses)
	}
	return entraFilterPattern.ReplaceAllString(normalizeEscapes(text), "$1[$2 and $3]"), nil
}

// normalizeEscapes converts the digits of each \uXXXX in text to upper case, the only form that the parser accepts.
func normalizeEscapes(text string) string {
	return escapePattern.ReplaceAllStringFunc(text, func(escape string) string {
		if digits, isUnicode := strings.CutPrefix(escape, `\u`); isUnicode {
			return `\u` + strings.ToUpper(digits)
		}
		return escape
	})
}

// unescapeStrings decodes the JSON escapes that the parser leaves in the strings of expression, which may be nil.
func unescapeStrings(expression filter.Expression) {
	switch typed := expression.(type) {
	case *filter.LogicalExpression:
		unescapeStrings(typed.Left)
		unescapeStrings(typed.Right)
	case *filter.NotExpression:
		unescapeStrings(typed.Expression)
	case *filter.ValuePath:
		unescapeStrings(typed.ValueFilter)
	case *filter.AttributeExpression:
		if text, isText := typed.CompareValue.(string); isText {
			_ = json.Unmarshal([]byte(`"`+text+`"`), &typed.CompareValue) // The parser accepts only JSON strings.
		}
	}
}

// selection is the filter of a listing.
type selection struct {
	// validator is nil if every resource is selected.
	validator *scimfilter.Validator
	// attributeNames holds the attributes that the filter reads, in lower case.
	attributeNames []string
	// comparesObject is set if the filter compares a complex attribute, on which the library panics.
	comparesObject bool
}

func newSelection(parameters scim.ListRequestParams, resourceSchema schema.Schema) (selected selection, err error) {
	if parameters.FilterValidator == nil {
		return selected, nil
	}
	unescapeStrings(parameters.FilterValidator.GetFilter())
	resourceSchema.Attributes = slices.Concat(resourceSchema.Attributes, schema.CommonAttributes())
	selected.validator = new(scimfilter.NewFilterValidator(selected.normalizeExpression(parameters.FilterValidator.GetFilter(), resourceSchema), resourceSchema))
	if selected.comparesObject || slices.Contains(selected.attributeNames, "meta") { // For meta, an empty result would claim that nothing has changed.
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
		attribute, _ := resourceSchema.Attributes.ContainsAttribute(path.AttributeName)
		if attribute.MultiValued() {
			if typed.AttributePath = (filter.AttributePath{AttributeName: "value"}); path.SubAttribute != nil {
				typed.AttributePath.AttributeName, path.SubAttribute = *path.SubAttribute, nil
			}
			return &filter.ValuePath{AttributePath: path, ValueFilter: typed}
		}
		s.comparesObject = s.comparesObject || attribute.HasSubAttributes() && path.SubAttribute == nil && typed.Operator != filter.PR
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
