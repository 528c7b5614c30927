package tenant

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"

	"go.yaml.in/yaml/v3"

	"ringlog/internal/ingestrules"
	"ringlog/internal/push"
	"ringlog/internal/status"
	"ringlog/internal/version"
)

// ingestionLimitsFeature covers the limits that a node of an earlier release would ignore, and so store what it must not.
var ingestionLimitsFeature = version.Feature{Name: "ingestion_rules, max_bytes_per_day or otlp_config", Version: 3}

// maxEncodedLimitBytes bounds a structured limit, which every node holds in memory.
const maxEncodedLimitBytes = 32 << 10

// IngestionRules and OTLPConfig hold the JSON that ingestrules.Compile and push.CompileOTLPConfig accept, so that Overrides
// stays comparable. Only an operator's input, which is YAML, is validated. A node compiles the stored value of a tenant
// when it gets a push.
type (
	IngestionRules string
	OTLPConfig     string
)

// ParseIngestionRules parses a YAML or JSON list of rules.
func ParseIngestionRules(text string) (rules IngestionRules, err error) {
	err = rules.UnmarshalYAML(&yaml.Node{Kind: yaml.ScalarNode, Value: text})
	return rules, err
}

// UnmarshalYAML implements yaml.Unmarshaler.
func (r *IngestionRules) UnmarshalYAML(node *yaml.Node) error {
	return decodeStructuredLimit(node, r, func(encoded []byte) (any, error) {
		set, err := ingestrules.Compile(encoded)
		if err != nil {
			return nil, err
		}
		return set.ListRules(), nil
	})
}

// UnmarshalYAML implements yaml.Unmarshaler.
func (c *OTLPConfig) UnmarshalYAML(node *yaml.Node) error {
	return decodeStructuredLimit(node, c, func(encoded []byte) (any, error) { return push.CompileOTLPConfig(encoded) })
}

// MarshalJSON implements json.Marshaler.
func (r IngestionRules) MarshalJSON() ([]byte, error) { return []byte(r), nil }

// MarshalJSON implements json.Marshaler.
func (c OTLPConfig) MarshalJSON() ([]byte, error) { return []byte(c), nil }

// UnmarshalJSON implements json.Unmarshaler.
func (r *IngestionRules) UnmarshalJSON(data []byte) error {
	return decodeStoredLimit(data, r, &[]ingestrules.Rule{})
}

// UnmarshalJSON implements json.Unmarshaler.
func (c *OTLPConfig) UnmarshalJSON(data []byte) error {
	return decodeStoredLimit(data, c, &push.OTLPConfig{})
}

// decodeStructuredLimit accepts a YAML value or, as on a command line, a string that holds one. compile gets its JSON,
// and returns its canonical value.
func decodeStructuredLimit[Limit ~string](node *yaml.Node, target *Limit, compile func([]byte) (any, error)) (err error) {
	defer func() {
		if err != nil && node.Line > 0 {
			err = fmt.Errorf("line %d: %w", node.Line, err)
		}
	}()
	var value any
	if node.Kind == yaml.ScalarNode {
		err = decodeStrictYAML([]byte(node.Value), &value)
	} else {
		err = node.Decode(&value)
	}
	if err != nil {
		return fmt.Errorf("%w; enclose each query and regular expression in single quotes", err)
	}
	encoded, err := json.Marshal(value)
	if err != nil {
		return errors.New("a key is not a string, or a number is not finite; enclose each query and regular expression in single quotes")
	}
	if len(encoded) > maxEncodedLimitBytes {
		return fmt.Errorf("the value has %d bytes as JSON; the limit is %d", len(encoded), maxEncodedLimitBytes)
	}
	if value, err = compile(encoded); err != nil {
		return err
	}
	return encodeLimit(value, target)
}

// decodeStoredLimit removes the escapes that json.Marshal has added, which would make equal limits differ.
func decodeStoredLimit[Limit ~string](data []byte, target *Limit, value any) error {
	if err := json.Unmarshal(data, value); err != nil {
		return err
	}
	return encodeLimit(value, target)
}

func encodeLimit[Limit ~string](value any, target *Limit) error {
	var encoded bytes.Buffer
	encoder := json.NewEncoder(&encoded)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(value)
	*target = Limit(bytes.TrimSpace(encoded.Bytes()))
	return err
}

func (o Overrides) hasIngestionLimits() bool {
	return o.IngestionRules != "" || o.OTLPConfig != "" || o.MaxBytesPerDay != 0
}

// checkIngestionLimits refuses overrides that need ingestionLimitsFeature while it is not active.
func (r *Registry) checkIngestionLimits(tenant ID, overrides Overrides) error {
	if overrides.hasIngestionLimits() && !r.IsFeatureActive(ingestionLimitsFeature) {
		return status.Errorf(status.Unimplemented, "tenant %q: %s needs cluster version %d; run 'ringlog admin finalize-upgrade'",
			tenant, ingestionLimitsFeature.Name, ingestionLimitsFeature.Version)
	}
	return nil
}

// GetRedactionSecret returns the argument of ingestrules.NewIdentityKey. The first commit of any rules generates it.
func (r *Registry) GetRedactionSecret() string { return r.content.Load().root.Value.RedactionSecret }
