package ruler

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	prometheusmodel "github.com/prometheus/common/model"
	"go.yaml.in/yaml/v3"

	"ringlog/internal/yamlguard"
)

// expansionFactor exceeds the ratio of yamlguard's size of valid rules to that of their text.
const expansionFactor = 4

// newCheckedDecoder returns a strict decoder of text, which may have maxBytes with its aliases expanded.
func newCheckedDecoder(text []byte, maxBytes int) (*yaml.Decoder, error) {
	for treeDecoder := yaml.NewDecoder(bytes.NewReader(text)); ; {
		var document yaml.Node
		err := treeDecoder.Decode(&document)
		if errors.Is(err, io.EOF) {
			break
		} else if err == nil {
			err = yamlguard.CheckTree(&document, yamlguard.Limits{MaxExpandedBytes: expansionFactor * maxBytes})
		}
		if err != nil {
			return nil, err
		}
	}
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	return decoder, nil
}

// yamlEncoder encodes one rule at a time, since the library needs yamlMemoryFactor times the size of its output.
type yamlEncoder struct {
	output []byte
	err    error
}

// appendValue puts firstPrefix before the first line of the YAML of value, and as many spaces before the others.
func (e *yamlEncoder) appendValue(firstPrefix string, value any) {
	text, err := yaml.Marshal(value)
	e.err = errors.Join(e.err, err)
	prefix := firstPrefix
	for line := range bytes.Lines(text) {
		if len(line) > 1 {
			e.output = append(e.output, prefix...)
		}
		e.output, prefix = append(e.output, line...), strings.Repeat(" ", len(firstPrefix))
	}
}

func (e *yamlEncoder) appendGroup(firstPrefix string, group Group) {
	e.appendValue(firstPrefix, struct {
		Name        yamlguard.Text           `yaml:"name"`
		Interval    prometheusmodel.Duration `yaml:"interval,omitempty"`
		QueryOffset prometheusmodel.Duration `yaml:"query_offset,omitempty"`
		Limit       int                      `yaml:"limit,omitempty"`
	}{yamlguard.Text(group.Name), group.Interval, group.QueryOffset, group.Limit})
	indentation := strings.Repeat(" ", len(firstPrefix))
	e.output = fmt.Appendf(e.output, "%srules:\n", indentation)
	for _, rule := range group.Rules {
		e.appendValue(indentation+"    - ", struct {
			Alert         yamlguard.Text            `yaml:"alert,omitempty"`
			Record        string                    `yaml:"record,omitempty"`
			Expression    yamlguard.Text            `yaml:"expr"`
			For           prometheusmodel.Duration  `yaml:"for,omitempty"`
			KeepFiringFor prometheusmodel.Duration  `yaml:"keep_firing_for,omitempty"`
			Labels        map[string]yamlguard.Text `yaml:"labels,omitempty"`
			Annotations   map[string]yamlguard.Text `yaml:"annotations,omitempty"`
		}{
			yamlguard.Text(rule.Alert), rule.Record, yamlguard.Text(rule.Expression), rule.For, rule.KeepFiringFor,
			convertTexts(rule.Labels), convertTexts(rule.Annotations),
		})
	}
}

func convertTexts(values map[string]string) map[string]yamlguard.Text {
	texts := make(map[string]yamlguard.Text, len(values))
	for name, value := range values {
		texts[name] = yamlguard.Text(value)
	}
	return texts
}

func (g Group) encodeYAML() ([]byte, error) {
	var encoder yamlEncoder
	encoder.appendGroup("", g)
	return encoder.output, encoder.err
}

func (n Namespaces) encodeYAML() ([]byte, error) {
	var encoder yamlEncoder
	for _, namespace := range slices.Sorted(maps.Keys(n)) {
		// The library chooses the syntax of the key. A long or multi-line one is followed by a line that begins with a colon.
		encoder.appendValue("", map[yamlguard.Text][]Group{yamlguard.Text(namespace): {}})
		encoder.output = append(bytes.TrimSuffix(encoder.output, []byte(" []\n")), '\n')
		for _, group := range n[namespace] {
			encoder.appendGroup("    - ", group)
		}
	}
	return encoder.output, encoder.err
}
