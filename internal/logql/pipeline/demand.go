package pipeline

import (
	"maps"
	"slices"
	"strings"

	"ringlog/internal/model"
)

// maxProjectedNames is the number of names above which it is cheaper to extract all labels than to select them.
const maxProjectedNames = 64

// demand says what the stages after some point, and the consumer of the pipeline, read. Stages are compiled from
// last to first, and each adds its inputs to the demand.
type demand struct {
	allLabels bool
	// names lists labels other than the error labels. With x_extracted it also lists x, which may be renamed to it.
	names map[string]bool
	// readsError and readsErrorDetails say whether a stage reads the error labels.
	readsError, readsErrorDetails bool
	// failsOnError is true if an error that is set here fails a metric query.
	failsOnError bool
	line         bool
	// hasParser is true if a parser follows, whose labels collide with the stored labels, even with removed ones.
	hasParser bool
	// variesByEntry is true if the stages read more of an entry than its labels.
	variesByEntry bool
	timestamp     bool
}

func (d *demand) addName(name string) {
	switch name {
	case model.ErrorLabel:
		d.readsError = true
	case model.ErrorDetailsLabel:
		d.readsErrorDetails = true
	default:
		for hasSuffix := true; hasSuffix && name != "" && !d.allLabels; name, hasSuffix = strings.CutSuffix(name, model.CollisionSuffix) {
			if d.names == nil {
				d.names = map[string]bool{}
			}
			d.names[name] = true
			d.allLabels = len(d.names) > maxProjectedNames
		}
	}
}

func (d *demand) addLine() { d.line, d.variesByEntry = true, true }

func (d *demand) readsErrorLabels() bool { return d.allLabels || d.readsError || d.readsErrorDetails }

// isEmpty reports whether nothing depends on the output of a stage.
func (d *demand) isEmpty() bool {
	return !d.readsErrorLabels() && !d.failsOnError && !d.line && len(d.names) == 0
}

// readsParsedLabels reports whether anything reads a label that a parser can set.
func (d *demand) readsParsedLabels() bool {
	return d.readsErrorLabels() || len(d.getProjection().withoutLevel()) > 0
}

func (d *demand) getProjection() projection {
	result := projection{all: d.allLabels, needsErrors: d.readsErrorLabels() || d.failsOnError}
	if !d.allLabels {
		for _, name := range slices.Sorted(maps.Keys(d.names)) {
			result.names = append(result.names, []byte(name))
			result.initials |= 1 << (name[0] % 64)
		}
	}
	return result
}

// projection is the set of labels that a parser or the loader must produce. Producing others is harmless.
type projection struct {
	all   bool
	names [][]byte
	// initials has the bit name[0]%64 of each name.
	initials uint64
	// needsErrors is true if a parser must read the whole line to learn whether it is valid.
	needsErrors bool
}

func (p *projection) includes(name []byte) bool {
	for _, included := range p.names {
		if string(included) == string(name) {
			return true
		}
	}
	return p.all
}

// excludesKey is a quick test that no included name starts with the sanitized form of key.
func (p *projection) excludesKey(key []byte) bool {
	return !p.all && len(key) > 0 && (key[0]|0x20)-'a' < 26 && p.initials>>(key[0]%64)&1 == 0
}

// isComplete reports whether a parser may stop.
func (p *projection) isComplete(s *state) bool { return !p.needsErrors && s.isSettled(p.names) }

// withoutLevel returns the names other than detected_level, which every entry has.
func (p projection) withoutLevel() []string {
	var names []string
	for _, name := range p.names {
		if string(name) != model.DetectedLevelLabel {
			names = append(names, string(name))
		}
	}
	return names
}

func (d demand) clone() demand {
	d.names = maps.Clone(d.names)
	return d
}
