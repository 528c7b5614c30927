package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"ringlog/internal/client"
	"ringlog/internal/localcluster"
)

const (
	startTimeout = 2 * time.Minute
	stopTimeout  = 30 * time.Second
	objstoreName = "objstore"
)

// localServers are the processes of the system under test on this machine.
type localServers struct {
	config    Config
	directory string
	cluster   *localcluster.Cluster // nil for VictoriaLogs
	stop      func()                // nil while no server runs

	mutex sync.Mutex
	pids  map[string]int // by getNodeName, or objstoreName
}

func getNodeName(index int) string { return "node-" + strconv.Itoa(index) }

// getLocalURLs returns the URLs at which the local servers of target listen.
func getLocalURLs(target TargetConfig) []string {
	urls := make([]string, max(1, target.NodeCount))
	for index := range urls {
		urls[index] = "http://127.0.0.1:" + strconv.Itoa(target.BasePort+index)
	}
	if target.System == SystemVictoriaLogs {
		return urls[:1]
	}
	return urls
}

func (s *localServers) getStoredBytes() (int64, error) {
	if s.cluster == nil {
		return measureDirectory(s.directory)
	}
	return measureDirectory(s.cluster.Objstore.DataDirectory)
}

// startServers starts the servers on the data that the directory holds, and waits until they are ready.
func (s *localServers) startServers(ctx context.Context, firstNode *client.Client) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if s.config.Target.System == SystemVictoriaLogs {
		return s.startVictoriaLogs(ctx, firstNode)
	}
	return s.startRinglog(ctx)
}

func (s *localServers) stopServers() {
	if s.stop != nil {
		s.stop()
		s.stop = nil
	}
}

func (s *localServers) startRinglog(ctx context.Context) (err error) {
	target := s.config.Target
	if target.ServerConfigFile == "" {
		target.ServerConfigFile = filepath.Join(s.directory, "config.yaml")
		content, err := FormatServerConfig(s.config)
		if err != nil {
			return err
		}
		if err := os.WriteFile(target.ServerConfigFile, content, 0o644); err != nil {
			return err
		}
	}
	if s.config.CompactsInBackground {
		target.ServeArguments = append([]string{"--publish-interval=" + shortPublishInterval.String(),
			"--compaction-interval=" + shortCompactionInterval.String(), "--deletion-delay=" + shortCompactionInterval.String(),
		}, target.ServeArguments...)
	}
	var environment []string
	if target.NodeCores > 0 {
		environment = []string{fmt.Sprint("GOMAXPROCS=", math.Ceil(target.NodeCores))}
	}
	lateNodeCount := len(s.config.listJoins())
	s.cluster, err = localcluster.Start(ctx, localcluster.Config{Executable: target.Binary, DataDirectory: s.directory,
		NodeCount: target.NodeCount, LateNodeCount: lateNodeCount, BasePort: target.BasePort, ConfigFile: target.ServerConfigFile,
		MemoryLimit: target.MemoryLimit, ObjstoreLatency: target.ObjstoreLatency, ServeArguments: target.ServeArguments,
		HasLinks:        slices.ContainsFunc(s.config.Faults, func(fault Fault) bool { return fault.Action == actionSlowLink }),
		NodeEnvironment: environment, Logger: s.config.Logger})
	if err != nil {
		return err
	}
	s.stop = func() {
		if err := s.cluster.Stop(); err != nil {
			s.config.Logger.Warn("stopping the cluster failed", "error", err)
		}
	}
	s.setPID(objstoreName, s.cluster.Objstore.PID)
	for index, node := range s.cluster.Nodes[:target.NodeCount-lateNodeCount] {
		s.setPID(getNodeName(index), node.PID)
		err = errors.Join(err, node.SetSpeed(target.getNodeSpeed()))
	}
	return err
}

func (s *localServers) startVictoriaLogs(ctx context.Context, server *client.Client) error {
	target := s.config.Target
	if _, err := fetchStatus(ctx, server, "/health"); err == nil {
		return fmt.Errorf("another server listens on port %d", target.BasePort)
	}
	lifetime, endLifetime := context.WithCancel(context.Background())
	command := exec.CommandContext(lifetime, target.Binary, append([]string{"-loggerLevel=ERROR",
		"-httpListenAddr=127.0.0.1:" + strconv.Itoa(target.BasePort), "-storageDataPath=" + s.directory}, target.ServeArguments...)...)
	var output bytes.Buffer
	command.Stderr, command.WaitDelay = &output, stopTimeout
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	if err := command.Start(); err != nil {
		endLifetime()
		return err
	}
	running, reportExit := context.WithCancelCause(context.Background())
	go func() {
		err := command.Wait()
		reportExit(errors.Join(fmt.Errorf("%s exited: %s", target.Binary, &output), err))
	}()
	s.stop = func() {
		endLifetime()
		<-running.Done()
	}
	s.setPID(getNodeName(0), command.Process.Pid)
	return waitUntil(ctx, func() (bool, error) {
		_, err := fetchStatus(ctx, server, "/health")
		return err == nil, context.Cause(running)
	})
}

func (s *localServers) setPID(name string, pid int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pids[name] = pid
}

func (s *localServers) getPIDs() map[string]int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.pids)
}
