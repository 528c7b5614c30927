package push

import (
	"slices"
	"strings"
	"unicode/utf8"

	"ringlog/internal/model"
	"ringlog/internal/status"
)

const unknownServiceName = "unknown_service"

// serviceNameSources lists the labels that service_name is derived from, in order of precedence.
var serviceNameSources = [...]string{"service", "app", "application", "app_name", "name", "app_kubernetes_io_name",
	"container", "container_name", "k8s_container_name", "component", "workload", "job", "k8s_job_name"}

// isValidName is model.IsValidLabelName by table lookup.
func isValidName(name []byte) bool {
	for _, character := range name {
		if !isWordByte[character] {
			return false
		}
	}
	return len(name) > 0 && !isDigit(name[0])
}

// addLabel adds a label to the next stream. name and value must stay unchanged until beginStream.
func (b *builder) addLabel(name, value []byte) {
	switch {
	case len(name) > MaxLabelNameBytes:
		b.invalidate("label name %.100q has %d bytes; the limit is %d", name, len(name), MaxLabelNameBytes)
	case !isValidName(name):
		b.invalidate("invalid label name %.100q; names must match "+model.LabelNamePattern, name)
	case model.IsErrorLabel(viewString(name)):
		b.invalidate("label name %q is reserved", name)
	case len(value) > MaxLabelValueBytes:
		b.invalidate("value of label %q has %d bytes; the limit is %d", name, len(value), MaxLabelValueBytes)
	case !utf8.Valid(value):
		b.invalidate("value of label %q is not valid UTF-8", name)
	}
	b.addValidLabel(name, value)
}

// addValidLabel omits an empty label, and the labels after the one that exceeds MaxLabelCount.
func (b *builder) addValidLabel(name, value []byte) {
	if len(value) > 0 && (len(b.labels) <= MaxLabelCount || len(b.labels) == MaxLabelCount+1 && b.labels.Get(model.ServiceNameLabel) != "") {
		b.labels = append(b.labels, model.Label{Name: viewString(name), Value: viewString(value)})
	}
}

// beginStream starts a stream object with the labels added since the last one.
func (b *builder) beginStream() {
	if !b.stream.hasEntries {
		b.emptyStreamCount++
		if b.emptyStreamCount > maxEmptyStreams {
			b.fail(status.Errorf(status.TooLarge, "the push exceeds the limit of %d stream objects without entries", maxEmptyStreams))
		}
	}
	if !areNamesIncreasing(b.labels) {
		b.sortLabels()
	}
	b.validateLabelSet()
	b.stream = currentStream{isInvalid: b.takeProblem(b.describeLabels)}
	b.stream.clientLevel, b.stream.fieldLevel = findLabelLevels(b.labels)
	b.stream.impliedLevel = getImpliedLabelLevel(b.labels)
	b.addServiceName()
	start := len(b.storage)
	b.storage = model.AppendStreamKey(b.storage, b.labels)
	b.stream.key = slices.Clip(b.storage[start:])
	b.checkSize()
	b.labels, b.scratch = b.labels[:0], b.scratch[:0]
}

// areNamesIncreasing is true for the labels of most clients, and first bytes usually show it.
func areNamesIncreasing(labels model.Labels) bool {
	for i := 1; i < len(labels); i++ {
		previous, name := labels[i-1].Name, labels[i].Name
		if (previous == "" || name == "" || previous[0] >= name[0]) && previous >= name {
			return false
		}
	}
	return true
}

// sortLabels also checks that the names are distinct.
func (b *builder) sortLabels() {
	b.labels.Sort()
	for i, label := range b.labels {
		if i > 0 && label.Name == b.labels[i-1].Name {
			b.invalidate("duplicate label name %.100q", label.Name)
		}
	}
}

// validateLabelSet checks the limits that concern more than one label. They exclude service_name, since addServiceName may exceed
// them, and the labels of every stored stream must be valid in a push.
func (b *builder) validateLabelSet() {
	labelCount, labelBytes := 0, 0
	for _, label := range b.labels {
		if label.Name != model.ServiceNameLabel {
			labelCount++
			labelBytes += len(label.Name) + len(label.Value)
		}
	}
	switch {
	case len(b.labels) == 0:
		b.invalidate("a stream needs at least one label with a non-empty value")
	case labelCount > MaxLabelCount:
		b.invalidate("the label count exceeds the limit of %d", MaxLabelCount)
	case labelBytes > MaxStreamLabelBytes:
		b.invalidate("the labels have %d bytes in total; the limit is %d", labelBytes, MaxStreamLabelBytes)
	}
}

// describeLabels formats the labels of an invalid stream, which may be of any size and encoding.
func (b *builder) describeLabels() string {
	const maxBytes = 100
	shorten := func(text string) string { return strings.ToValidUTF8(text[:min(len(text), maxBytes)], "\uFFFD") }
	var labels model.Labels
	for _, label := range b.labels {
		labels = append(labels, model.Label{Name: shorten(label.Name), Value: shorten(label.Value)})
	}
	return labels.String()
}

// addServiceName appends service_name if it is absent. Its position in b.labels does not affect the stream key.
func (b *builder) addServiceName() {
	if b.labels.Get(model.ServiceNameLabel) != "" {
		return
	}
	serviceName := unknownServiceName
	for _, source := range serviceNameSources {
		if value := b.labels.Get(source); value != "" {
			serviceName = value
			break
		}
	}
	b.labels = append(b.labels, model.Label{Name: model.ServiceNameLabel, Value: serviceName})
}
