package simulation

import (
	"context"
	"errors"
	"strconv"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/quorum"
	"ringlog/internal/transport"
)

// The hosts below firstClientHost run nodes. Each node ID has two, so that it can have a duplicate.
const (
	maxNodes        = 8
	firstClientHost = 2 * maxNodes
	bucketHost      = firstClientHost + 2
	hostCount       = bucketHost + 1
)

func getDuplicateHost(host int) int { return (host + maxNodes) % firstClientHost }

type messageKind int

const (
	summaryMessage messageKind = iota
	fetchMessage
	appendMessage
	listMessage
	readMessage
	controlMessage
	replyMessage
	storageMessage
	receiptMessage
)

// dropped is the extra delay of a message that never arrives.
const dropped = time.Duration(-1)

var errTimeout = errors.New("simulated timeout")

// network holds the current faults of the network.
type network struct {
	// cutCounts[from][to] counts the partitions that block one direction of a link.
	cutCounts                            [hostCount][hostCount]int
	lossRate, duplicationRate, delayRate float64
	// extraStorageTimeout is added to storageTimeout, which unlike the transport also ends a long call to a healthy node.
	extraStorageTimeout time.Duration
	// getExtraDelay lets a scripted test control single messages.
	getExtraDelay func(kind messageKind, from, to int) time.Duration
}

func (n *network) isConnected(first, second int) bool {
	return n.cutCounts[first][second]+n.cutCounts[second][first] == 0
}

func (w *world) drawLatency() time.Duration {
	if w.drawChance(w.delayRate) {
		return w.drawDuration(0, 8*time.Second)
	}
	return w.drawDuration(100*time.Microsecond, 5*time.Millisecond)
}

// transmit calls deliver once for each copy of a message that arrives.
func (w *world) transmit(kind messageKind, from, to int, deliver func()) {
	var extraDelay time.Duration
	if w.getExtraDelay != nil {
		extraDelay = w.getExtraDelay(kind, from, to)
	}
	if extraDelay == dropped || w.cutCounts[from][to] > 0 || w.drawChance(w.lossRate) {
		return
	}
	w.schedule(nil, extraDelay+w.drawLatency(), deliver)
	if w.drawChance(w.duplicationRate) {
		w.schedule(nil, extraDelay+w.drawLatency(), deliver)
	}
}

// sendToNode delivers a message to the process that serves peer's ID at peer's address when it arrives.
func (w *world) sendToNode(kind messageKind, from *process, peer model.Peer, handle func(*node)) {
	host, err := strconv.Atoi(peer.Address)
	if err != nil {
		return // The sender's ring does not list the node.
	}
	w.transmit(kind, from.host, host, func() {
		if target := w.nodes[host]; target != nil && target.isServing && target.member.ID == peer.ID {
			w.runInProcess(target.process, func() { handle(target) })
		}
	})
}

// callNode sends a request, and calls done once: with the first response, or with errTimeout.
func callNode[Response any](w *world, kind messageKind, from *process, peer model.Peer, timeout time.Duration,
	handle func(target *node, reply func(Response, error)), done func(Response, error),
) {
	isDone := false
	finish := func(response Response, err error) {
		if !isDone {
			isDone = true
			done(response, err)
		}
	}
	w.schedule(from, timeout, func() {
		var response Response
		finish(response, errTimeout)
	})
	w.sendToNode(kind, from, peer, func(target *node) {
		handle(target, func(response Response, err error) {
			w.transmit(replyMessage, target.host, from.host, func() { w.runInProcess(from, func() { finish(response, err) }) })
		})
	})
}

// awaitNode is callNode for a task, and for a handler that answers at once.
func awaitNode[Response any](w *world, kind messageKind, peer model.Peer, handle func(*node) Response) (response Response, err error) {
	w.await(func(resume func()) {
		callNode(w, kind, w.current.owner, peer, time.Second,
			func(target *node, reply func(Response, error)) { reply(handle(target), nil) },
			func(received Response, failure error) {
				response = received
				err = failure
				resume()
			})
	})
	return response, err
}

// quorumEnvironment implements quorum.Environment for the current task.
type quorumEnvironment struct{ *world }

func (e quorumEnvironment) Now() time.Time { return e.getTime() }

// IsHealthy is random, so that reads use every pair of replicas.
func (e quorumEnvironment) IsHealthy(model.Peer) bool { return !e.drawChance(e.unhealthyRate) }

func (quorumEnvironment) Reconnect(model.Peer) {}

func (e quorumEnvironment) Send(peer model.Peer, method transport.Method, timeout time.Duration, done func([]byte, error), parts ...[]byte) {
	var request []byte
	for _, part := range parts {
		request = append(request, part...)
	}
	sender, kind := e.current, appendMessage
	if method == transport.MethodList {
		kind = listMessage
	}
	callNode(e.world, kind, sender.owner, peer, timeout,
		func(target *node, reply func([]byte, error)) { target.handleRequest(method, request, reply) },
		func(response []byte, err error) {
			done(response, err)
			sender.interruptWait()
		})
}

func (e quorumEnvironment) Receive(ctx context.Context, replies <-chan quorum.Reply, timeout time.Duration) (quorum.Reply, bool) {
	for deadline := e.now + timeout; len(replies) == 0; e.waitForInterrupt(deadline - e.now) {
		if ctx.Err() != nil || timeout > 0 && e.now >= deadline {
			return quorum.Reply{}, false
		}
	}
	return <-replies, true
}

func (e quorumEnvironment) RunTasks(ctx context.Context, count int, run func(context.Context, int) error) error {
	return e.runConcurrently(ctx, count, run)
}

// runConcurrently has the contract of quorum.Environment.RunTasks.
func (w *world) runConcurrently(ctx context.Context, count int, run func(context.Context, int) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	parent, children, runningCount := w.current, make([]*task, count), count
	for index := range children {
		children[index] = w.startTask(parent.owner, func() {
			if err := run(ctx, index); err != nil {
				cancel(err)
				for _, child := range children {
					child.interruptWait()
				}
			}
			runningCount--
			if runningCount == 0 {
				parent.interruptWait()
			}
		})
	}
	for runningCount > 0 {
		w.waitForInterrupt(0)
	}
	return context.Cause(ctx)
}
