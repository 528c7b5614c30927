package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"time"

	"ringlog/internal/bench/workload"
	"ringlog/internal/localcluster"
	"ringlog/internal/wait"
)

// The actions of a Fault.
const (
	actionKill  = "kill"
	actionPause = "pause"
	// actionColdKill is actionKill, and deletes the node's disk cache.
	actionColdKill = "cold"
	// actionStop sends SIGTERM. Clients that follow /ready must not notice.
	actionStop = "stop"
	// actionJoin is the first start of one of the last nodes.
	actionJoin     = "join"
	actionThrottle = "cpu"
	actionSlowDisk = "disk"
	actionSlowLink = "link"
	// actionSlowBucket injects slowBucketFaults.
	actionSlowBucket = "slow"
)

// Fault kills, pauses or slows a node or the bucket of a local cluster.
type Fault struct {
	Action string `json:"action"`
	// Speed is the fraction of its CPU time that a throttled node keeps.
	Speed float64 `json:"speed,omitempty"`
	// Delay is the added time of an operation on a slow disk, or of a round trip on a slow link.
	Delay     time.Duration `json:"delay,omitempty"`
	NodeIndex int           `json:"node_index"`
	// IsRank means that NodeIndex is still a rank in the first partition of the largest tenant. See resolveFaults.
	IsRank bool `json:"-"`
	// IsExternal means that another program injects the fault, which the run only takes into account.
	IsExternal bool `json:"is_external,omitempty"`
	// Start is the time since the start of the load.
	Start time.Duration `json:"start"`
	// Duration is the time until the fault is undone, at the latest when the load ends. If it is 0, a killed or stopped node stays
	// down, and any other fault ends with the load.
	Duration time.Duration `json:"duration"`
}

// stopsNode reports whether the node answers nothing during f, without a warning to its clients.
func (f Fault) stopsNode() bool {
	return f.Action == actionKill || f.Action == actionColdKill || f.Action == actionPause
}

// listJoins returns the faults that add a node.
func (c *Config) listJoins() []Fault {
	return slices.DeleteFunc(slices.Clone(c.Faults), func(fault Fault) bool { return fault.Action != actionJoin })
}

var faultPattern = regexp.MustCompile(`^(?:(kill|cold|stop|join|pause|slow)|(cpu)=([1-9]\d?)%|(disk|link)=([1-9]\d{0,3})ms):(?:(\d+)|rank([0-2])|bucket)@([^+]+)(?:\+(.+))?$`)

// ParseFault parses ACTION:NODE@START[+DURATION], such as kill:1@30s, pause:rank0@1m+20s or cpu=10%:2@1m.
func ParseFault(text string) (Fault, error) {
	if match := faultPattern.FindStringSubmatch(text); match != nil {
		// The pattern makes both numbers valid or empty.
		percent, _ := strconv.Atoi(match[3])
		milliseconds, _ := strconv.Atoi(match[5])
		nodeIndex, indexError := strconv.Atoi(cmp.Or(match[6], match[7], strconv.Itoa(bucketIndex)))
		isValidTarget := match[1] == actionPause || (nodeIndex == bucketIndex) == (match[1] == actionSlowBucket)
		start, startError := time.ParseDuration(match[8])
		duration, durationError := time.ParseDuration(cmp.Or(match[9], "0s"))
		if isValidTarget && errors.Join(indexError, startError, durationError) == nil {
			return Fault{
				Action: match[1] + match[2] + match[4], Speed: float64(percent) / 100, Delay: time.Duration(milliseconds) * time.Millisecond,
				NodeIndex: nodeIndex, IsRank: match[7] != "", Start: start, Duration: duration,
			}, nil
		}
	}
	return Fault{}, fmt.Errorf("invalid fault %q: expected ACTION:NODE@START[+DURATION], such as kill:1@30s+10s, "+
		"where ACTION is kill, cold, stop, join, pause, cpu=10%%, disk=200ms or link=200ms, and NODE is an index or rank0 to rank2; "+
		"or pause:bucket or slow:bucket", text)
}

// resolveFaults replaces each rank with the index of its node, and tells the monitor which nodes may miss a sample.
func (r *run) resolveFaults(ctx context.Context) error {
	r.Faults = slices.Clone(r.Faults)
	r.report.Config.Faults = r.Faults
	for index := range r.Faults {
		fault := &r.Faults[index]
		if !fault.IsRank {
			continue
		}
		snapshot, err := r.system.(*ringlogSystem).fetchRing(ctx)
		if err != nil {
			return fmt.Errorf("find the node of rank %d: %w", fault.NodeIndex, err)
		}
		_, shard := snapshot.GetWriteShard(workload.GetTenantName(0))
		id := string(shard[0].Replicas[fault.NodeIndex])
		fault.NodeIndex = slices.IndexFunc(r.local.cluster.Nodes, func(node *localcluster.Process) bool { return node.ID == id })
		fault.IsRank = false
	}
	for index := range r.urls {
		r.monitor.isFaulty[getNodeName(index)] = r.isFaulty(index)
	}
	return nil
}

// injectFaults applies and undoes the faults of one node, one after another. ctx ends with the load.
func (r *run) injectFaults(ctx context.Context, nodeIndex int) error {
	faults := slices.DeleteFunc(slices.Clone(r.Faults), func(fault Fault) bool { return fault.NodeIndex != nodeIndex || fault.IsExternal })
	slices.SortFunc(faults, func(a, b Fault) int { return cmp.Compare(a.Start, b.Start) })
	for _, fault := range faults {
		if !wait.SleepUntil(ctx, r.startTime.Add(fault.Start)) {
			break
		}
		if err := r.injectFault(ctx, fault); err != nil {
			return fmt.Errorf("fault of node %d at %s: %w", nodeIndex, fault.Start, err)
		}
	}
	return nil
}

func (r *run) injectFault(ctx context.Context, fault Fault) error {
	if fault.NodeIndex == bucketIndex {
		return r.injectBucketFault(ctx, fault)
	}
	node := r.local.cluster.Nodes[fault.NodeIndex]
	r.Logger.Info("starting a fault", "node", node.ID, "action", fault.Action)
	switch fault.Action {
	case actionKill, actionColdKill, actionStop:
		return r.terminateNode(ctx, fault, node)
	case actionJoin:
		return r.startNode(ctx, fault.NodeIndex)
	}
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(fault.Duration, forever))
	defer cancel()
	defer r.Logger.Info("ending a fault", "node", node.ID, "action", fault.Action)
	switch fault.Action {
	case actionSlowDisk:
		return node.DelayFileOperations(ctx, fault.Delay)
	case actionSlowLink:
		return r.delayLinks(ctx, fault, node)
	}
	if err := node.SetSpeed(fault.Speed * r.Target.getNodeSpeed()); err != nil {
		return err
	}
	<-ctx.Done()
	return node.SetSpeed(r.Target.getNodeSpeed())
}

// delayLinks delays the RPC connections of node, and each second its new ones, until ctx ends.
func (r *run) delayLinks(ctx context.Context, fault Fault, node *localcluster.Process) error {
	links := r.local.cluster.Links
	for ; ctx.Err() == nil; wait.Sleep(ctx, time.Second) {
		if err := links.SetRoundTrip(fault.NodeIndex, node.PID, fault.Delay); err != nil {
			return err
		}
	}
	return links.SetRoundTrip(fault.NodeIndex, node.PID, 0)
}

func (r *run) terminateNode(ctx context.Context, fault Fault, node *localcluster.Process) error {
	// The CPU time and the counters of a process are lost with it.
	name := getNodeName(fault.NodeIndex)
	r.monitor.sampleServer(ctx, name, r.monitor.servers[name])
	r.monitor.readUsage()
	if fault.Action == actionStop {
		node.Stop()
	} else {
		node.Kill()
	}
	if fault.Action == actionColdKill {
		if err := removeDiskCache(node); err != nil {
			return err
		}
	}
	if fault.Duration == 0 {
		return nil
	}
	wait.Sleep(ctx, fault.Duration)
	return r.startNode(ctx, fault.NodeIndex)
}

func removeDiskCache(node *localcluster.Process) error {
	return os.RemoveAll(filepath.Join(node.DataDirectory, "object-cache"))
}

func (r *run) startNode(ctx context.Context, nodeIndex int) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), startTimeout)
	defer cancel()
	node, startTime := r.local.cluster.Nodes[nodeIndex], time.Now()
	if err := localcluster.StartProcesses(ctx, node); err != nil {
		return err
	}
	r.Logger.Info("started a node", "node", node.ID, "time_to_ready", time.Since(startTime))
	r.local.setPID(getNodeName(nodeIndex), node.PID)
	return node.SetSpeed(r.Target.getNodeSpeed())
}
