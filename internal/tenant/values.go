package tenant

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	prometheusmodel "github.com/prometheus/common/model"
	"go.yaml.in/yaml/v3"

	"ringlog/internal/model"
)

// maxQuantity keeps products of a quantity and a burst factor far from overflow.
const maxQuantity = 1 << 50

// Quantity is a positive count, written as a number (1000000, 1_000_000, 1e6) or as a size (4MiB, 1.5 MB).
type Quantity int64

// UnmarshalYAML implements yaml.Unmarshaler.
func (q *Quantity) UnmarshalYAML(node *yaml.Node) error {
	value, err := strconv.ParseFloat(strings.ReplaceAll(node.Value, "_", ""), 64)
	if err != nil {
		var size uint64
		size, err = model.ParseByteSize(node.Value)
		value = float64(size)
	}
	if isInRange := value >= 1 && value <= maxQuantity; err != nil || !isInRange {
		return newValueError(node, "a number or size from 1 to 1PiB, such as 1000000 or 4MiB")
	}
	*q = Quantity(value)
	return nil
}

// Duration is a positive duration, written with the units ms, s, m, h, d, w and y: 720h, 30d, 1d12h.
type Duration time.Duration

func (d Duration) String() string { return prometheusmodel.Duration(d).String() }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	return (*prometheusmodel.Duration)(d).UnmarshalText(text)
}

// UnmarshalYAML implements yaml.Unmarshaler.
func (d *Duration) UnmarshalYAML(node *yaml.Node) error {
	if err := d.UnmarshalText([]byte(node.Value)); err != nil || *d <= 0 {
		return newValueError(node, "a positive duration in whole units, such as 720h, 30d or 1d12h")
	}
	return nil
}

// UnmarshalYAML implements yaml.Unmarshaler.
func (s *Spreading) UnmarshalYAML(node *yaml.Node) error {
	switch policy := Spreading(node.Value); policy {
	case SpreadLeastLoaded, SpreadRoundRobin, SpreadOff:
		*s = policy
		return nil
	}
	return newValueError(node, fmt.Sprintf("%s, %s or %s", SpreadLeastLoaded, SpreadRoundRobin, SpreadOff))
}

func newValueError(node *yaml.Node, expected string) error {
	err := fmt.Errorf("invalid value %q: expected %s", node.Value, expected)
	if node.Line == 0 {
		return err // The value is a command-line argument.
	}
	return fmt.Errorf("line %d: %w", node.Line, err)
}
