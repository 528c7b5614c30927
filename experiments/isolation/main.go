// Command isolation starts a local cluster, sends it costly loads one after another, and reports each node's peak memory,
// the slowest push and search of an uninvolved tenant, and the CPU time that continues after the clients have left. It
// exits with status 1 if a limit is missed. It runs on Linux.
//
//	GOMAXPROCS=1 go run ./experiments/isolation -ringlog ./ringlog -data-dir ./data/isolation
//
// To apply a cgroup's limits, pass as -ringlog a script that joins a new cgroup and then executes ringlog.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"ringlog/internal/localcluster"
)

const (
	memoryLimitBytes = 512 << 20
	maxLatency       = time.Second
	// maxLeftoverCores bounds measureRequestCores in the second second after the clients have left.
	maxLeftoverCores = 0.2
)

var (
	executable    = flag.String("ringlog", "ringlog", "path of the program")
	dataDirectory = flag.String("data-dir", "data/isolation", "new directory for the cluster")
	basePort      = flag.Int("port", 3100, "first of the cluster's 7 ports")
	duration      = flag.Duration("duration", 8*time.Second, "duration of each load")
	seed          = flag.Uint64("seed", 1, "seed of the load mix")
	loadNames     = flag.String("loads", "quiet,readers,names,selector,series,uploads,regexp,template,gzip,heavy,scan,ties,compact,mix", "loads to run; also peak, flood and viewers")
)

func main() {
	flag.Parse()
	if err := runLoads(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func runLoads(ctx context.Context) (err error) {
	configFile := filepath.Join(*dataDirectory, "limits.yaml")
	if err := errors.Join(os.Mkdir(*dataDirectory, 0o700), os.WriteFile(configFile, []byte(limitsText), 0o600)); err != nil {
		return err
	}
	cluster, err := localcluster.Start(ctx, localcluster.Config{
		Executable: *executable, DataDirectory: *dataDirectory, NodeCount: 3, BasePort: *basePort, ConfigFile: configFile,
		MemoryLimit: fmt.Sprint(memoryLimitBytes), ObjstoreLatency: 20 * time.Millisecond,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Stop()) }()
	d := &driver{urls: cluster.GetNodeURLs(), preparedLoads: map[string]bool{}, peak: &outcomes{}}
	for name := range strings.SplitSeq(*loadNames, ",") {
		if err := d.prepareLoad(ctx, name); err != nil {
			return fmt.Errorf("prepare the load %s: %w", name, err)
		}
		err = errors.Join(err, d.measureLoad(ctx, cluster, name))
	}
	return err
}

func (d *driver) measureLoad(ctx context.Context, cluster *localcluster.Cluster, name string) error {
	for attempt := 0; attempt < 30 && d.measureRequestCores(ctx, time.Second) > maxLeftoverCores/2; {
		attempt++
	}
	for _, node := range cluster.Nodes {
		// This resets the peak of the resident memory.
		if err := os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", node.PID), []byte("5"), 0); err != nil {
			return err
		}
	}
	loadContext, cancel := context.WithTimeout(ctx, *duration)
	defer cancel()
	var costly, pushes, searches outcomes
	var tasks sync.WaitGroup
	tasks.Go(func() { d.runLoad(loadContext, name, &costly) })
	tasks.Go(func() { d.runBystander(loadContext, &pushes, &searches) })
	usedCores := d.measureRequestCores(ctx, *duration)
	time.Sleep(time.Second)
	leftoverCores := d.measureRequestCores(ctx, time.Second)
	tasks.Wait()
	var peakBytes uint64
	for _, node := range cluster.Nodes {
		process, err := procfs.NewProc(node.PID)
		if err != nil {
			return err
		}
		processStatus, err := process.NewStatus()
		if err != nil {
			return err
		}
		peakBytes = max(peakBytes, processStatus.VmHWM)
	}
	fmt.Printf("%-8s peak %3d MiB, %.2f cores, then %.2f | pushes %s | searches %s | load %s\n", name, peakBytes>>20, usedCores, leftoverCores, &pushes, &searches, &costly)
	if peakBytes > memoryLimitBytes || leftoverCores > maxLeftoverCores || !pushes.isWithinTarget() || !searches.isWithinTarget() {
		return fmt.Errorf("the load %s missed a limit", name)
	}
	return nil
}
