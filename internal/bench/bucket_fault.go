package bench

import (
	"cmp"
	"context"
	"time"

	"ringlog/internal/bench/objstore"
	"ringlog/internal/bucket"
)

// bucketIndex is the NodeIndex of a fault of the object store.
const bucketIndex = -1

var slowBucketFaults = objstore.Faults{Latency: 100 * time.Millisecond, Jitter: 400 * time.Millisecond, ThrottleRate: 0.05}

func (r *run) injectBucketFault(ctx context.Context, fault Fault) error {
	r.Logger.Info("starting a fault of the bucket", "action", fault.Action)
	defer r.Logger.Info("ending a fault of the bucket", "action", fault.Action)
	if err := r.setBucketFault(ctx, fault.Action, true); err != nil {
		return err
	}
	faultContext, cancel := context.WithTimeout(ctx, cmp.Or(fault.Duration, forever))
	defer cancel()
	<-faultContext.Done()
	return r.setBucketFault(context.WithoutCancel(ctx), fault.Action, false)
}

func (r *run) setBucketFault(ctx context.Context, action string, isActive bool) error {
	cluster := r.local.cluster
	speed, faults := 1.0, objstore.Faults{Latency: r.Target.ObjstoreLatency}
	if isActive {
		speed, faults = 0, slowBucketFaults
	}
	if action == actionPause {
		return cluster.Objstore.SetSpeed(speed)
	}
	keyPair, err := bucket.ReadKeyPair(cluster.CredentialsFile)
	if err != nil {
		return err
	}
	return objstore.SetFaults(ctx, cluster.Objstore.HTTPURL, keyPair, faults)
}
