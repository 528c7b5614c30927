package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/pflag"
)

// commonScenarioFlags is the 1/100 load with a 10x burst and the incident mix, on nodes of one core.
const commonScenarioFlags = "workload=test-scale burst=10 noise-start=10s node-cores=1 memory-limit=2GiB objstore-latency=20ms " +
	"follow-ready=true skip-compaction=true verify-each-stage=false verify-lines=200000"

// clusterScenarioFlags is the main job on running nodes of any size, with the agents of a real fleet. Its faults are external.
const clusterScenarioFlags = "node-cores=0 tenants=30000 window=15s grace=15s verify-totals=true verify-lines=2000 read-rate=0.2 " +
	"probe-rate=1 retry-timeout=30s attempt-timeout=10s agent-backoff=ignore-retry-after agent-queue=30 "

// scenarioServeArguments bound the data that the servers keep. They precede those of --serve-arg.
var scenarioServeArguments = []string{"--deletion-delay=20s", "--publish-interval=2m"}

// scenarios holds the default flags of each scenario, as NAME=VALUE. They take precedence over commonScenarioFlags.
var scenarios = map[string]string{
	"production":          clusterScenarioFlags + "streams=300000000 rate=4000000 duration=8m noise-start=2m noise-duration=5m",
	"production-overload": clusterScenarioFlags + "streams=75000000 rate=1000000 duration=7m noise-start=2m noise-duration=3m expect-overload=true",
	"many-machines":       clusterScenarioFlags + "lines-per-push=3 duration=6m noise-start=1m",
	"slow-cpu":            "nodes=9 duration=4m fault=cpu=55%:rank0@1m grace=10s",
	"very-slow-cpu":       "nodes=6 rate=20000 duration=3m fault=cpu=10%:rank0@1m+90s grace=10s",
	"slow-disk":           "nodes=6 rate=20000 duration=3m fault=disk=200ms:rank0@1m+90s grace=10s",
	"slow-link":           "nodes=6 rate=20000 duration=3m fault=link=300ms:rank0@1m+90s grace=10s",
	"slow-bucket":         "nodes=6 rate=30000 duration=4m fault=slow:bucket@30s",
	"bucket-outage":       "nodes=6 rate=15000 duration=9m fault=pause:bucket@210s+3m",
	"stall":               "nodes=3 rate=12000 duration=3m fault=pause:bucket@50s+25s grace=55s relax-searches=true",
	"long-burst":          "nodes=6 duration=20m",
	"long-burst-kill":     "nodes=10 duration=20m fault=kill:rank0@16m",
	"overload-1.5x":       "nodes=6 rate=60000 duration=4m noise-start=30s noise-duration=2m expect-overload=true",
	"overload-3x":         "nodes=6 rate=60000 tenant-skew=1.5 duration=4m noise-start=30s noise-duration=2m expect-overload=true",
	"two-replicas":        "nodes=12 rate=10000 duration=3m fault=kill:rank0@30s+2m fault=kill:rank1@30s+2m expect-lost-quorum=true",
	"zone-and-node": "nodes=12 rate=10000 duration=3m grace=30s fault=kill:1@20s fault=kill:4@20s fault=kill:7@20s fault=kill:10@20s " +
		"fault=kill:2@80s",
	"rolling-restart": "nodes=6 rate=30000 duration=4m relax-searches=true fault=stop:0@60s+1ms fault=stop:1@80s+1ms " +
		"fault=stop:2@100s+1ms fault=stop:3@120s+1ms fault=stop:4@140s+1ms fault=stop:5@160s+1ms",
	"scale-out": "nodes=9 rate=40000 duration=4m noise-start=30s expect-overload=true " +
		"fault=join:4@90s fault=join:5@90s fault=join:6@90s fault=join:7@90s fault=join:8@90s",
	"scale-in":      "nodes=6 rate=10000 duration=3m forbid-503=true fault=stop:3@60s fault=stop:4@60s fault=stop:5@60s",
	"cold-restart":  "nodes=6 rate=20000 duration=4m fault=pause:bucket@30s+50s fault=cold:rank0@80s+1ms",
	"agents-return": "nodes=6 rate=30000 duration=4m burst=0 noise-start=60s backlog=5m",
	"kill":          "nodes=6 rate=30000 duration=3m fault=kill:rank0@80s",
	"pause":         "nodes=6 rate=30000 duration=2m fault=pause:rank0@80s+20s",
}

func listScenarioNames() string { return strings.Join(slices.Sorted(maps.Keys(scenarios)), ", ") }

// applyScenario sets those flags of the scenario name that the command line has not set.
func applyScenario(set *pflag.FlagSet, name string) error {
	if scenarios[name] == "" {
		return fmt.Errorf("unknown scenario %q: expected one of %s", name, listScenarioNames())
	}
	for _, assignments := range []string{scenarios[name], commonScenarioFlags} {
		isSet := map[string]bool{}
		set.Visit(func(flag *pflag.Flag) { isSet[flag.Name] = true })
		for assignment := range strings.FieldsSeq(assignments) {
			if flagName, value, _ := strings.Cut(assignment, "="); !isSet[flagName] {
				if err := set.Set(flagName, value); err != nil {
					return fmt.Errorf("scenario %s: %w", name, err)
				}
			}
		}
	}
	return nil
}
