package configfile

import (
	"encoding"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

const (
	nullTag  = "!!null"
	floatTag = "!!float"
	mergeTag = "!!merge"

	// maxNodeCount and maxDepth bound the work on a file whose aliases expand exponentially or
	// contain themselves.
	maxNodeCount = 1 << 21
	maxDepth     = 64
)

// checker compares a node tree with a Go type. The YAML library finds most of the same mistakes,
// but its messages name Go types instead of fields, and it truncates a fraction to an integer.
type checker struct {
	document  *Document
	nodeCount int
	depth     int
}

func decodeChecked(document *Document, node *yaml.Node, target any) error {
	checker := checker{document: document}
	targetType := reflect.TypeOf(target).Elem()
	if node.ShortTag() == nullTag && targetType.Kind() == reflect.Struct {
		node = &yaml.Node{Kind: yaml.MappingNode, Line: node.Line}
	}
	if err := checker.checkNode(node, targetType, ""); err != nil {
		return err
	}
	if err := node.Decode(target); err != nil {
		return convertLibraryError(document.file, err)
	}
	return nil
}

func (checker *checker) errorf(node *yaml.Node, field, format string, arguments ...any) error {
	return &Error{checker.document.file, node.Line, field, fmt.Sprintf(format, arguments...)}
}

// enterNode counts a visit to node and resolves an alias. The caller decrements depth afterwards.
func (checker *checker) enterNode(node *yaml.Node, field string) (*yaml.Node, error) {
	checker.nodeCount++
	checker.depth++
	if checker.nodeCount > maxNodeCount || checker.depth > maxDepth {
		return nil, checker.errorf(node, field, "file expands to more than %d values or %d levels", maxNodeCount, maxDepth)
	}
	if node.Kind == yaml.AliasNode {
		return node.Alias, nil
	}
	return node, nil
}

func (checker *checker) checkNode(node *yaml.Node, targetType reflect.Type, field string) error {
	node, err := checker.enterNode(node, field)
	defer func() { checker.depth-- }()
	if err != nil || node.ShortTag() == nullTag {
		return err
	}
	checker.document.lines[field] = node.Line
	for targetType.Kind() == reflect.Pointer {
		targetType = targetType.Elem()
	}
	kind := targetType.Kind()
	switch {
	case hasUnmarshaler(targetType):
		return checker.checkLeaf(node, targetType, field)
	case (kind == reflect.Struct || kind == reflect.Map) && node.Kind == yaml.MappingNode:
		if err := checker.checkMapping(node, targetType, field); err != nil {
			return err
		}
		return checker.checkRequiredFields(node, targetType, field)
	case kind == reflect.Slice && node.Kind == yaml.SequenceNode:
		for index, element := range node.Content {
			elementField := fmt.Sprintf("%s[%d]", field, index)
			if element.ShortTag() == nullTag {
				return checker.errorf(element, elementField, "list element is empty")
			}
			if err := checker.checkNode(element, targetType.Elem(), elementField); err != nil {
				return err
			}
		}
		return nil
	}
	return checker.checkLeaf(node, targetType, field)
}

func (checker *checker) checkMapping(node *yaml.Node, targetType reflect.Type, parent string) error {
	structFields := listStructFields(targetType)
	keyLines := map[string]int{}
	for pair := range slices.Chunk(node.Content, 2) {
		key, value := pair[0], pair[1]
		if key.Kind != yaml.ScalarNode {
			return checker.errorf(key, parent, "key is %s, expected a name", describeNode(key))
		}
		field := joinFields(parent, key.Value)
		if line, found := keyLines[key.Value]; found {
			return checker.errorf(key, field, "duplicate key, first defined at line %d", line)
		}
		keyLines[key.Value] = key.Line
		var err error
		switch structField, found := structFields[key.Value]; {
		case found:
			err = checker.checkNode(value, structField.Type, field)
		case key.ShortTag() == mergeTag:
			err = checker.checkMerge(value, targetType, parent)
		case targetType.Kind() == reflect.Map:
			err = checker.checkNode(value, targetType.Elem(), field)
		default:
			err = checker.errorf(key, field, "unknown field, expected one of: %s",
				strings.Join(slices.Sorted(maps.Keys(structFields)), ", "))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkMerge checks the value of a "<<" key, which is a mapping or a list of mappings.
func (checker *checker) checkMerge(node *yaml.Node, targetType reflect.Type, parent string) error {
	node, err := checker.enterNode(node, parent)
	defer func() { checker.depth-- }()
	switch {
	case err != nil:
		return err
	case node.Kind == yaml.MappingNode:
		return checker.checkMapping(node, targetType, parent)
	case node.Kind != yaml.SequenceNode:
		return checker.errorf(node, parent, "value of << is %s, expected a mapping", describeNode(node))
	}
	for _, element := range node.Content {
		if err := checker.checkMerge(element, targetType, parent); err != nil {
			return err
		}
	}
	return nil
}

func (checker *checker) checkRequiredFields(node *yaml.Node, targetType reflect.Type, parent string) error {
	structFields := listStructFields(targetType)
	for _, name := range slices.Sorted(maps.Keys(structFields)) {
		field := joinFields(parent, name)
		if structFields[name].Tag.Get("required") == "true" && !checker.document.Has(field) {
			return checker.errorf(node, field, "required field is missing")
		}
	}
	return nil
}

func (checker *checker) checkLeaf(node *yaml.Node, targetType reflect.Type, field string) error {
	value := reflect.New(targetType)
	err := node.Decode(value.Interface())
	if nested, ok := errors.AsType[*Error](err); ok {
		return &Error{checker.document.file, nested.Line, joinFields(field, nested.Field), nested.Message}
	}
	_, isTypeError := errors.AsType[*yaml.TypeError](err)
	if isTypeError || (err == nil && isTruncated(node, value.Elem())) {
		return checker.errorf(node, field, "value is %s, expected %s", describeNode(node), describeType(targetType))
	}
	if err != nil {
		return checker.errorf(node, field, "%v", err)
	}
	if isReadAsOctal(node, value.Elem()) {
		return checker.errorf(node, field, "value %s has a leading zero, which YAML reads as octal", describeNode(node))
	}
	return nil
}

// isReadAsOctal reports whether value differs from the decimal number that node shows.
func isReadAsOctal(node *yaml.Node, value reflect.Value) bool {
	number, err := strconv.ParseInt(node.Value, 10, 64)
	if err != nil || hasUnmarshaler(value.Type()) {
		return false
	}
	return (value.CanInt() && value.Int() != number) || (value.CanUint() && value.Uint() != uint64(number))
}

// isTruncated reports whether the library dropped the fractional part of node to store it in value.
func isTruncated(node *yaml.Node, value reflect.Value) bool {
	var number float64
	if node.ShortTag() != floatTag || hasUnmarshaler(value.Type()) || node.Decode(&number) != nil {
		return false
	}
	return (value.CanInt() && float64(value.Int()) != number) || (value.CanUint() && float64(value.Uint()) != number)
}

func hasUnmarshaler(targetType reflect.Type) bool {
	pointer := reflect.PointerTo(targetType)
	return pointer.Implements(reflect.TypeFor[yaml.Unmarshaler]()) ||
		pointer.Implements(reflect.TypeFor[encoding.TextUnmarshaler]())
}

// listStructFields returns the fields of a struct type by their YAML names, and nil for a map type.
func listStructFields(targetType reflect.Type) map[string]reflect.StructField {
	if targetType.Kind() != reflect.Struct {
		return nil
	}
	fields := map[string]reflect.StructField{}
	for field := range targetType.Fields() {
		name, options, _ := strings.Cut(field.Tag.Get("yaml"), ",")
		switch {
		case strings.Contains(options, "inline"):
			maps.Copy(fields, listStructFields(field.Type))
		case !field.IsExported() || name == "-":
		case name == "":
			fields[strings.ToLower(field.Name)] = field
		default:
			fields[name] = field
		}
	}
	return fields
}

func joinFields(parent, child string) string {
	if parent == "" || child == "" {
		return parent + child
	}
	return parent + "." + child
}

func describeNode(node *yaml.Node) string {
	switch node.Kind {
	case yaml.MappingNode:
		return "a mapping"
	case yaml.SequenceNode:
		return "a list"
	case yaml.AliasNode:
		return "an alias"
	}
	if node.Style&(yaml.SingleQuotedStyle|yaml.DoubleQuotedStyle) != 0 {
		return fmt.Sprintf("the quoted string %.40q", node.Value)
	}
	return fmt.Sprintf("%.40q", node.Value)
}

func describeType(targetType reflect.Type) string {
	value := reflect.Zero(targetType)
	switch kind := targetType.Kind(); {
	case targetType == reflect.TypeFor[time.Duration]():
		return `a duration such as "10s"`
	case hasUnmarshaler(targetType) || kind == reflect.String:
		return "a string"
	case value.CanInt():
		return fmt.Sprintf("a %d-bit integer", targetType.Bits())
	case value.CanUint():
		return fmt.Sprintf("a non-negative %d-bit integer", targetType.Bits())
	case value.CanFloat():
		return "a number"
	case kind == reflect.Bool:
		return "true or false"
	case kind == reflect.Slice || kind == reflect.Array:
		return "a list"
	}
	return "a mapping"
}
