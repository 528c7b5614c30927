// Package yamlguard keeps two kinds of data from the YAML library: documents whose decoding takes quadratic time or memory, and
// block scalars that it cannot read back.
package yamlguard

import (
	"fmt"
	"regexp"
	"slices"

	"go.yaml.in/yaml/v3"
)

const (
	// maxKeyCount bounds a mapping, since the decoder compares every pair of its keys.
	maxKeyCount = 1024
	// nodeOverheadBytes is the size of a node without its text.
	nodeOverheadBytes = 4
)

// Limits describes the documents that a caller decodes.
type Limits struct {
	// MaxExpandedBytes bounds the size of a document in which each alias is replaced by its target.
	MaxExpandedBytes int
	// UnlimitedKeys are the keys of the root whose mappings may have any number of keys.
	UnlimitedKeys []string
}

// CheckTree fails for a repeated key, and for a tree beyond limits. It takes linear time, whereas the decoder formats an error for
// each pair of equal keys, in each expansion of an alias.
func CheckTree(root *yaml.Node, limits Limits) error {
	_, err := checker{limits, root, map[*yaml.Node]int{}}.measureNode(root, false)
	return err
}

type checker struct {
	Limits
	root *yaml.Node
	// anchorSizes holds the expanded size of each node with an anchor, once its end was reached.
	anchorSizes map[*yaml.Node]int
}

func (c checker) measureNode(node *yaml.Node, hasUnlimitedKeys bool) (size int, _ error) {
	if node.Kind == yaml.AliasNode {
		if size = c.anchorSizes[node.Alias]; size == 0 {
			return 0, fmt.Errorf("line %d: the alias %.100q is not preceded by the end of its anchor", node.Line, node.Value)
		}
		return size, nil
	}
	if node.Kind == yaml.MappingNode {
		if err := checkKeys(node, hasUnlimitedKeys); err != nil {
			return 0, err
		}
	}
	if size = nodeOverheadBytes + len(node.Value); node.Style&yaml.TaggedStyle != 0 {
		size += len(node.Tag)
	}
	for index, child := range node.Content {
		childSize, err := c.measureNode(child, node == c.root && index%2 == 1 && slices.Contains(c.UnlimitedKeys, node.Content[index-1].Value))
		if err != nil {
			return 0, err
		}
		if size += childSize; size > c.MaxExpandedBytes {
			return 0, fmt.Errorf("line %d: with its YAML aliases expanded, the document exceeds %d bytes", child.Line, c.MaxExpandedBytes)
		}
	}
	if node.Anchor != "" {
		c.anchorSizes[node] = size
	}
	return size, nil
}

func checkKeys(mapping *yaml.Node, hasUnlimitedKeys bool) error {
	type identity struct {
		kind  yaml.Kind
		value string
	}
	lines := map[identity]int{}
	for pair := range slices.Chunk(mapping.Content, 2) {
		key := pair[0]
		if line, exists := lines[identity{key.Kind, key.Value}]; exists {
			return fmt.Errorf("line %d: mapping key %.200q already defined at line %d", key.Line, key.Value, line)
		}
		if lines[identity{key.Kind, key.Value}] = key.Line; len(lines) > maxKeyCount && !hasUnlimitedKeys {
			return fmt.Errorf("line %d: the mapping has %d keys; the limit is %d", mapping.Line, len(mapping.Content)/2, maxKeyCount)
		}
	}
	return nil
}

// unquotedPattern matches the texts whose style the encoder may choose: printable ASCII that begins with a visible character, is no
// merge key, and ends with at most one line break.
var unquotedPattern = regexp.MustCompile(`^[!-;=-~]([ -~\n]*[ -~])?\n?$`)

// Text is a string whose encoding decodes to the same string.
type Text string

// MarshalYAML implements yaml.Marshaler.
func (t Text) MarshalYAML() (any, error) {
	if unquotedPattern.MatchString(string(t)) {
		return string(t), nil
	}
	return &yaml.Node{Kind: yaml.ScalarNode, Style: yaml.DoubleQuotedStyle, Value: string(t)}, nil
}
