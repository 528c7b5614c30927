package pipeline

import (
	"slices"

	"ringlog/internal/logql/syntax"
	"ringlog/internal/model"
)

// compileLabelSelection compiles drop and keep.
func compileLabelSelection(node *syntax.LabelSelection) compiledStage {
	itemsByName := map[string][]syntax.SelectionItem{}
	for _, item := range node.Items {
		itemsByName[item.Name] = append(itemsByName[item.Name], item)
	}
	isNamed := func(s *state, current *label) bool {
		for _, item := range itemsByName[string(current.name)] {
			if item.Matcher == nil || item.Matcher.MatchesWithCheckpoints(current.value, s.checkpoints) {
				return true
			}
		}
		return false
	}
	run := func(s *state) bool {
		for index := range s.labels {
			current := &s.labels[index]
			if isNamed(s, current) != node.Keep && (!node.Keep || !model.IsErrorLabel(string(current.name))) {
				current.isRemoved = true
			}
		}
		return true
	}
	if node.Keep {
		return compiledStage{newInstance: newSharedFactory(run), addInputs: func(d *demand) { d.narrowToKept(node.Items) }}
	}
	return compiledStage{
		newInstance:     newSharedFactory(run),
		addInputs:       func(d *demand) { d.removeDroppedErrors(node.Items) },
		onlyDropsErrors: !slices.ContainsFunc(node.Items, func(item syntax.SelectionItem) bool { return !model.IsErrorLabel(item.Name) }),
	}
}

// narrowToKept replaces a demand for all labels with a demand for those that survive a keep stage.
func (d *demand) narrowToKept(items []syntax.SelectionItem) {
	if !d.allLabels || d.hasParser {
		return
	}
	d.allLabels, d.readsError, d.readsErrorDetails, d.names = false, true, true, nil
	for _, item := range items {
		d.addName(item.Name)
	}
}

// removeDroppedErrors removes the demand for the error labels that a drop stage always removes.
func (d *demand) removeDroppedErrors(items []syntax.SelectionItem) {
	if slices.Contains(items, syntax.SelectionItem{Name: model.ErrorDetailsLabel}) {
		// An error that remains prevents later stages from setting the details.
		d.readsError, d.readsErrorDetails = d.readsError || d.readsErrorDetails, false
	}
	if slices.Contains(items, syntax.SelectionItem{Name: model.ErrorLabel}) {
		d.readsError, d.failsOnError = false, false
	}
}
