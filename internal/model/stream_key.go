package model

import (
	"bytes"
	"iter"
)

// KeySeparator terminates each field of a StreamKey. Valid UTF-8 never contains it.
const KeySeparator = 0xFF

// StreamKey is the canonical encoding of a stream's labels. Two streams are equal exactly when their keys are, and
// bytes.Compare on keys is the storage order. Its fields, each terminated by KeySeparator, are the value of
// service_name, the value of namespace (empty if absent), then the name and value of every other label in name order.
type StreamKey []byte

// AppendStreamKey appends the key of labels to dst. Names and values must be non-empty, valid UTF-8.
func AppendStreamKey(dst []byte, labels Labels) StreamKey {
	dst = append(append(dst, labels.Get(ServiceNameLabel)...), KeySeparator)
	dst = append(append(dst, labels.Get(NamespaceLabel)...), KeySeparator)
	for _, label := range labels {
		if label.Name != ServiceNameLabel && label.Name != NamespaceLabel {
			dst = append(append(dst, label.Name...), KeySeparator)
			dst = append(append(dst, label.Value...), KeySeparator)
		}
	}
	return dst
}

var leadingLabelNames = [...][]byte{[]byte(ServiceNameLabel), []byte(NamespaceLabel)}

func cutKeyField(key []byte) (field, rest []byte) {
	end := bytes.IndexByte(key, KeySeparator)
	if end < 0 {
		return key, nil
	}
	return key[:end], key[end+1:]
}

// All yields the name and value of each label, in key order. The slices alias k and must not be modified.
func (k StreamKey) All() iter.Seq2[[]byte, []byte] {
	return func(yield func(name, value []byte) bool) {
		var name, value []byte
		rest := []byte(k)
		for index := 0; len(rest) > 0; index++ {
			if index < len(leadingLabelNames) {
				name = leadingLabelNames[index]
			} else {
				name, rest = cutKeyField(rest)
			}
			value, rest = cutKeyField(rest)
			if len(value) > 0 && !yield(name, value) {
				return
			}
		}
	}
}

// Get returns the value of the label name, or nil if there is none. The slice aliases k.
func (k StreamKey) Get(name string) []byte {
	for labelName, value := range k.All() {
		if string(labelName) == name {
			return value
		}
	}
	return nil
}

// AppendSelected appends the key that has only those labels of k whose names isSelected accepts.
func (k StreamKey) AppendSelected(dst []byte, isSelected func(name []byte) bool) StreamKey {
	var name, value []byte
	rest := []byte(k)
	for _, name = range leadingLabelNames {
		if value, rest = cutKeyField(rest); isSelected(name) {
			dst = append(dst, value...)
		}
		dst = append(dst, KeySeparator)
	}
	for len(rest) > 0 {
		label := rest
		name, rest = cutKeyField(rest)
		if _, rest = cutKeyField(rest); isSelected(name) {
			dst = append(dst, label[:len(label)-len(rest)]...)
		}
	}
	return dst
}

// Labels decodes k into a label set that does not alias it.
func (k StreamKey) Labels() Labels {
	labels := make(Labels, 0, bytes.Count(k, []byte{KeySeparator})/2+1)
	for name, value := range k.All() {
		labels = append(labels, Label{string(name), string(value)})
	}
	labels.Sort()
	return labels
}
