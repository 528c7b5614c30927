package tenant

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

// lokiKey describes a key of Loki's limits that has an equivalent.
type lokiKey struct {
	equivalent string
	// unlimitedValue replaces Loki's 0. Without one, a 0 has no effect.
	unlimitedValue string
}

const lokiRateKey = "ingestion_rate_mb"

var lokiKeys = map[string]lokiKey{
	lokiRateKey:                             {equivalent: "baseline_bytes_per_second"},
	"retention_period":                      {"retention", unlimitedRetention.String()},
	"retention_stream":                      {equivalent: "retention_stream"},
	"otlp_config":                           {equivalent: "otlp_config"},
	"max_line_size":                         {equivalent: "max_line_bytes"},
	"max_structured_metadata_size":          {equivalent: "max_metadata_bytes"},
	"max_structured_metadata_entries_count": {equivalent: "max_metadata_pairs"},
	"max_query_length":                      {"max_query_length", unlimitedRetention.String()},
	"max_query_bytes_read":                  {"max_query_bytes", strconv.FormatInt(maxQuantity, 10)},
}

var (
	lokiZeroPattern = regexp.MustCompile(`^0+(\.0+)? ?[A-Za-z]{0,3}$`)
	// Loki's KB has 1,024 bytes.
	lokiSizePattern = regexp.MustCompile(`(?i)^([\d.]+ ?[KMGTP])B?$`)
)

// lokiSection is one tenant's part of Loki's overrides file.
type lokiSection struct {
	overrides   Overrides
	ignoredKeys []string
}

// UnmarshalYAML implements yaml.Unmarshaler.
func (s *lokiSection) UnmarshalYAML(node *yaml.Node) error {
	var values map[string]yaml.Node
	if err := node.Decode(&values); err != nil {
		return err
	}
	fields := s.overrides.getFields()
	for _, name := range slices.Sorted(maps.Keys(values)) {
		key, value := lokiKeys[name], values[name]
		if value.Alias != nil {
			value = *value.Alias
		}
		isZero := lokiZeroPattern.MatchString(value.Value)
		switch {
		case key.equivalent == "":
			s.ignoredKeys = append(s.ignoredKeys, name)
			continue
		case value.Tag == "!!null" || value.Kind == yaml.SequenceNode && len(value.Content) == 0 || isZero && key.unlimitedValue == "":
			s.ignoredKeys = append(s.ignoredKeys, name+" (zero or empty)")
			continue
		case isZero:
			value.Value = key.unlimitedValue
		case name == lokiRateKey:
			mebibytes, err := strconv.ParseFloat(strings.ReplaceAll(value.Value, "_", ""), 64)
			if err != nil || mebibytes <= 0 {
				return fmt.Errorf("%s: %w", name, newValueError(&value, "a positive number, such as 4 or 0.5"))
			}
			value.Value = strconv.FormatFloat(mebibytes*(1<<20), 'f', 0, 64)
		default:
			value.Value = lokiSizePattern.ReplaceAllString(value.Value, "${1}iB")
		}
		if err := value.Decode(fields[key.equivalent].Addr().Interface()); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return nil
}

type lokiSections map[ID]lokiSection

// UnmarshalYAML is as that of Sections.
func (s *lokiSections) UnmarshalYAML(decode func(any) error) error {
	return decodeInChunks(decode, (*map[ID]lokiSection)(s))
}

// lokiDocument has the top-level keys of Loki's overrides file.
type lokiDocument struct {
	Overrides     lokiSections `yaml:"overrides"`
	Configs       yaml.Node    `yaml:"configs"`
	MultiKVConfig yaml.Node    `yaml:"multi_kv_config"`
}

func (f *File) addLokiDocument(document *lokiDocument) error {
	ignoredKeys := map[string]int{}
	for name, node := range map[string]*yaml.Node{"configs": &document.Configs, "multi_kv_config": &document.MultiKVConfig} {
		if !node.IsZero() {
			ignoredKeys[name]++
		}
	}
	if len(document.Overrides) > 0 && f.Tenants == nil {
		f.Tenants = Sections{}
	}
	for id, section := range document.Overrides {
		if _, exists := f.Tenants[id]; exists {
			return fmt.Errorf("tenant %q is in both tenants and overrides", id)
		}
		f.Tenants[id] = section.overrides
		for _, name := range section.ignoredKeys {
			ignoredKeys[name]++
		}
	}
	if len(ignoredKeys) > 0 {
		f.IgnoredKeys = ignoredKeys
	}
	return nil
}
