package tenant

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"

	"go.yaml.in/yaml/v3"

	"ringlog/internal/model"
	"ringlog/internal/yamlguard"
)

// maxAliasBytes lets tens of thousands of tenants refer to one section.
const maxAliasBytes = 64 << 20

// File is the content of the configuration file.
type File struct {
	// Limits applies to every tenant.
	Limits  Overrides `yaml:"limits"`
	Tenants Sections  `yaml:"tenants"`
	// IgnoredKeys counts the occurrences of each key that has no effect.
	IgnoredKeys map[string]int `yaml:"-"`
}

type fileDocument struct {
	File File         `yaml:",inline"`
	Loki lokiDocument `yaml:",inline"`
}

// ID is a tenant ID that is validated when it is read from YAML.
type ID string

// UnmarshalYAML implements yaml.Unmarshaler.
func (id *ID) UnmarshalYAML(node *yaml.Node) error {
	if err := model.ValidateTenantID(node.Value); err != nil {
		return fmt.Errorf("line %d: %w", node.Line, err)
	}
	*id = ID(node.Value)
	return nil
}

// ParseFile parses the content of a configuration file, or of Loki's overrides file. An error names its line.
func ParseFile(content []byte) (File, error) {
	var document fileDocument
	err := decodeStrictYAML(content, &document)
	if err == nil {
		err = document.File.addLokiDocument(&document.Loki)
	}
	return document.File, err
}

// ParseTenantFile is ParseFile for a command that uses only the tenants, of which it requires one.
func ParseTenantFile(content []byte) (File, error) {
	file, err := ParseFile(content)
	if err == nil && len(file.Tenants) == 0 {
		err = errors.New("the file names no tenant; expected the key tenants, or Loki's overrides")
	}
	if file.Limits != (Overrides{}) {
		file.IgnoredKeys = copyMap(file.IgnoredKeys)
		file.IgnoredKeys["limits (only for --config)"] = 1
	}
	return file, err
}

// ParseOverrides parses a YAML or JSON mapping with the keys of one tenant in the configuration file.
func ParseOverrides(content []byte) (Overrides, error) {
	var overrides Overrides
	err := decodeStrictYAML(content, &overrides)
	return overrides, err
}

var unknownFieldPattern = regexp.MustCompile(`field (.*) not found in type \S+`)

// misleadingTextPattern finds what editors and web pages add, and the parser's syntax errors do not name.
var misleadingTextPattern = regexp.MustCompile("(?m)^ *\t|^```|\u00a0")

// textKeyDocument decodes into target with every key as text. The decoder would silently skip a key such as null or ~.
type textKeyDocument struct {
	target any
	limits yamlguard.Limits
}

func (d *textKeyDocument) UnmarshalYAML(decode func(any) error) error {
	var reference nodeReference
	if err := decode(&reference); err != nil {
		return err
	}
	if err := yamlguard.CheckTree(reference.node, d.limits); err != nil {
		return err
	}
	retagNullKeys(reference.node)
	return decode(d.target)
}

func retagNullKeys(node *yaml.Node) {
	for index, child := range node.Content {
		if node.Kind == yaml.MappingNode && index%2 == 0 && child.Tag == "!!null" {
			child.Tag = "!!str"
		}
		retagNullKeys(child)
	}
}

// decodeStrictYAML decodes at most one non-empty document into target, and rejects unknown keys.
func decodeStrictYAML(content []byte, target any) error {
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	decoder.KnownFields(true)
	limits := yamlguard.Limits{MaxExpandedBytes: maxAliasBytes + 8*len(content), UnlimitedKeys: []string{"tenants", "overrides", "configs"}}
	err := decoder.Decode(&textKeyDocument{target, limits})
	for err == nil {
		var document yaml.Node
		if err = decoder.Decode(&document); err == nil && document.Content[0].Tag != "!!null" {
			return fmt.Errorf("line %d: a second YAML document is not allowed", document.Line)
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	if _, isWellFormed := errors.AsType[*yaml.TypeError](err); !isWellFormed {
		if position := misleadingTextPattern.FindIndex(content); position != nil {
			return fmt.Errorf("%w; line %d has %+q, but YAML allows only plain spaces for indentation and after a colon, and no code fence",
				err, 1+bytes.Count(content[:position[0]], []byte("\n")), content[position[0]:position[1]])
		}
	}
	return errors.New(unknownFieldPattern.ReplaceAllString(err.Error(), `unknown key "$1"`))
}
