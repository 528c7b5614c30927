package main

import (
	"strings"
	"testing"
)

func TestOTLPWorkloadRefusesTheSuiteOfAllFormats(t *testing.T) {
	if _, err := runBench(t, "--workload", "otlp", "--suite"); err == nil || !strings.Contains(err.Error(), "not only OTLP") {
		t.Errorf("expected an error that names OTLP, actual %v", err)
	}
}
