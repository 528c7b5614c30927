package tenant

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"ringlog/internal/status"
)

// overrideKeys holds the key in the configuration file of each field of Overrides, in their order.
var overrideKeys = func() (keys []string) {
	for field := range reflect.TypeFor[Overrides]().Fields() {
		key, _, _ := strings.Cut(field.Tag.Get("yaml"), ",")
		keys = append(keys, key)
	}
	return keys
}()

// listDifferentKeys returns the keys whose values differ between o and other.
func (o Overrides) listDifferentKeys(other Overrides) (keys []string) {
	values, otherValues := reflect.ValueOf(o), reflect.ValueOf(other)
	for index, key := range overrideKeys {
		if !values.Field(index).Equal(otherValues.Field(index)) {
			keys = append(keys, key)
		}
	}
	return keys
}

// getFields returns the fields of o by their keys in the configuration file.
func (o *Overrides) getFields() map[string]reflect.Value {
	fields := map[string]reflect.Value{}
	for index, key := range overrideKeys {
		fields[key] = reflect.ValueOf(o).Elem().Field(index)
	}
	return fields
}

func (o *Overrides) getField(key string) (reflect.Value, error) {
	fields := o.getFields()
	field, exists := fields[key]
	if !exists {
		return field, status.Errorf(status.InvalidArgument, "unknown key %.100q; the keys are %s", key, strings.Join(slices.Sorted(maps.Keys(fields)), ", "))
	}
	return field, nil
}

// FormatValues returns the text of each non-zero field, by key.
func (o Overrides) FormatValues() map[string]string {
	values := map[string]string{}
	for key, field := range o.getFields() {
		if !field.IsZero() {
			values[key] = fmt.Sprint(field.Interface())
		}
	}
	return values
}

// FormatAssignments returns the result of FormatValues as KEY=VALUE, in order.
func (o Overrides) FormatAssignments() string {
	var assignments []string
	for key, value := range o.FormatValues() {
		assignments = append(assignments, key+"="+value)
	}
	slices.Sort(assignments)
	return strings.Join(assignments, " ")
}

// Unset returns o without the values of keys.
func (o Overrides) Unset(keys []string) (Overrides, error) {
	for _, key := range keys {
		field, err := o.getField(key)
		if err != nil {
			return Overrides{}, err
		}
		field.SetZero()
	}
	return o, nil
}

// ParseAssignments parses arguments of the form KEY=VALUE.
func ParseAssignments(assignments []string) (Overrides, error) {
	var overrides Overrides
	for _, assignment := range assignments {
		key, value, hasValue := strings.Cut(assignment, "=")
		if !hasValue {
			return Overrides{}, fmt.Errorf("%q does not have the form KEY=VALUE", assignment)
		}
		field, err := overrides.getField(key)
		if err != nil {
			return Overrides{}, err
		}
		node := yaml.Node{Kind: yaml.ScalarNode, Tag: "!!str", Value: value}
		if err := node.Decode(field.Addr().Interface()); err != nil {
			return Overrides{}, fmt.Errorf("%s: %w", key, err)
		}
	}
	return overrides, nil
}
