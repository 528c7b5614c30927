package tenant

import (
	"slices"

	"go.yaml.in/yaml/v3"
)

// sectionsPerChunk bounds the keys that the YAML decoder sees at once. It compares every pair of them, which takes
// seconds for 30,000 tenants.
const sectionsPerChunk = 64

// Sections holds the tenants' sections of the configuration file.
type Sections map[ID]Overrides

// nodeReference is decoded to the node itself, and not to a copy.
type nodeReference struct{ node *yaml.Node }

func (r *nodeReference) UnmarshalYAML(node *yaml.Node) error {
	r.node = node
	return nil
}

// UnmarshalYAML decodes the mapping in chunks. Unlike yaml.Node.Decode, decode rejects unknown keys.
func (s *Sections) UnmarshalYAML(decode func(any) error) error {
	return decodeInChunks(decode, (*map[ID]Overrides)(s))
}

func decodeInChunks[Section any](decode func(any) error, target *map[ID]Section) error {
	var reference nodeReference
	if err := decode(&reference); err != nil {
		return err
	}
	node := reference.node
	content := node.Content
	if node.Kind != yaml.MappingNode || len(content) == 0 {
		return decode(target)
	}
	// A merge key is a chunk of its own and goes first, so that the other keys override it.
	var chunks [][]*yaml.Node
	var explicit []*yaml.Node
	for pair := range slices.Chunk(content, 2) {
		if pair[0].Tag == "!!merge" {
			chunks = append(chunks, pair)
		} else {
			explicit = append(explicit, pair...)
		}
	}
	defer func() { node.Content = content }()
	for _, chunk := range slices.AppendSeq(chunks, slices.Chunk(explicit, 2*sectionsPerChunk)) {
		node.Content = chunk
		if err := decode(target); err != nil {
			return err
		}
	}
	return nil
}
