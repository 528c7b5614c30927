package linetemplate

import (
	"fmt"
	"maps"
	"math"
	"strings"
	"text/template"

	"github.com/prometheus/common/helpers/templates"

	"ringlog/internal/model"
)

// alertPrelude defines the variables of Prometheus's alert templates.
const alertPrelude = `{{$labels := .Labels}}{{$value := .Value}}{{$externalLabels := .ExternalLabels}}{{$externalURL := .ExternalURL}}`

// alertData is the dot of an alert template. The external members are always empty.
type alertData struct {
	Labels, ExternalLabels map[string]string
	ExternalURL            string
	Value                  float64
}

// Sample is the Entry for a template of CompileAlert.
type Sample struct {
	Labels    model.Labels
	Timestamp int64
	Value     float64
}

// GetLine implements Entry.
func (Sample) GetLine() []byte { return nil }

// GetTimestamp implements Entry.
func (s Sample) GetTimestamp() int64 { return s.Timestamp }

// GetLabel implements Entry.
func (s Sample) GetLabel(name []byte) []byte { return []byte(s.Labels.Get(string(name))) }

// CopyLabels implements Entry.
func (s Sample) CopyLabels(destination map[string]string) { maps.Copy(destination, s.Labels.Map()) }

// DecodeJSON implements Entry. No function of an alert template calls it.
func (Sample) DecodeJSON([]byte) any { return nil }

// CompileAlert parses a label or an annotation of an alerting rule.
func CompileAlert(text string) (*Template, error) {
	compiled, err := compile(alertPrelude+text, (*Executor).getAlertFunctions)
	if err != nil {
		return nil, err
	}
	compiled.inputs.AllLabels = true
	return compiled, nil
}

// getAlertFunctions adds Prometheus's functions for text and numbers to those of LogQL.
func (e *Executor) getAlertFunctions() template.FuncMap {
	functions := e.getFunctions()
	maps.Copy(functions, template.FuncMap{
		"toLower": strings.ToLower,
		"toUpper": strings.ToUpper,
		"match":   func(pattern, text string) bool { return len(e.findMatches(pattern, text).bounds) > 0 },
		"reReplaceAll": func(pattern, replacement, text string) string {
			return e.replaceMatches(pattern, text, replacement)
		},
		"humanize":           func(value any) string { return formatWithPrefix(toFloat(value), 1000, decimalPrefixes) },
		"humanize1024":       func(value any) string { return formatWithPrefix(toFloat(value), 1024, binaryPrefixes) },
		"humanizePercentage": func(value any) string { return fmt.Sprintf("%.4g%%", toFloat(value)*100) },
		"humanizeDuration":   templates.HumanizeDuration,
		"humanizeTimestamp":  templates.HumanizeTimestamp,
	})
	// A label that depends on the clock would begin a new alert in each evaluation.
	delete(functions, "now")
	delete(functions, "fromJson")
	return functions
}

// The prefixes of units, by the exponent of their base.
var (
	decimalPrefixes = map[int]string{-4: "p", -3: "n", -2: "u", -1: "m", 1: "k", 2: "M", 3: "G", 4: "T", 5: "P", 6: "E"}
	binaryPrefixes  = map[int]string{1: "ki", 2: "Mi", 3: "Gi", 4: "Ti", 5: "Pi", 6: "Ei"}
)

func formatWithPrefix(value, base float64, prefixes map[int]string) string {
	for exponent, prefix := range prefixes {
		if scaled := value / math.Pow(base, float64(exponent)); math.Abs(scaled) >= 1 && math.Abs(scaled) < base {
			return fmt.Sprintf("%.4g%s", scaled, prefix)
		}
	}
	return fmt.Sprintf("%.4g", value)
}
