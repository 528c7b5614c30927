package main

import (
	"testing"
	"time"

	"github.com/spf13/pflag"

	"ringlog/internal/bench"
)

func parseConfig(arguments ...string) (bench.Config, error) {
	flags := addRunFlags(pflag.NewFlagSet("", pflag.ContinueOnError))
	if err := flags.set.Parse(arguments); err != nil {
		return bench.Config{}, err
	}
	return flags.buildConfig()
}

func TestEveryScenarioHasTheBurstAndTheIncidentMix(t *testing.T) {
	for name := range scenarios {
		config, err := parseConfig("--scenario", name)
		if err != nil || config.Noise.BurstMultiple != 10 && config.Load.Backlog == 0 || config.Searches.IncidentsPerSecond != 1 {
			t.Errorf("scenario %s has the configuration %+v and the error %v", name, config, err)
		}
	}
}

func TestFlagsOverrideAndScaleAScenario(t *testing.T) {
	config, err := parseConfig("--scenario=slow-cpu", "--scale=0.25", "--duration=1m", "--fault=kill:1@1s")
	if err != nil || config.Load.LinesPerSecond != 10_000 || config.Target.NodeCores != 0.25 || config.Target.NodeCount != 9 ||
		config.Load.Duration != time.Minute || len(config.Faults) != 1 {
		t.Errorf("the configuration is %+v, and the error %v", config, err)
	}
	for _, argument := range []string{"--scenario=unknown", "--scale=0", "--scale=NaN", "--max-data-size=much"} {
		if _, err := parseConfig(argument); err == nil {
			t.Errorf("%s was accepted", argument)
		}
	}
}
