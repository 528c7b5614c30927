package memory

import "testing"

// exhaustClass reserves all that tenant can get of class, and leaves a further request of it waiting.
func exhaustClass(t *testing.T, manager *Manager, class Class, tenant string) *Reservation {
	reservation := manager.NewReservation(class, tenant)
	for step := manager.GetBudgetBytes(); step > 0; {
		if !reservation.TryGrow(reservation.GetBytes() + step) {
			step /= 2
		}
	}
	startReserve(t, manager, class, tenant, 1<<20)
	return reservation
}

func TestOrdinaryWorkFitsWhateverOneTenantHolds(t *testing.T) {
	// The manager has the smallest limit. A task over published data asks for 8 MiB of input and a block of 8 MiB.
	requests := map[Class]int64{LogResult: 8 << 20, Aggregate: 8 << 20, Tail: 3 << 20, Scan: 17 << 20, LocalScan: 3 << 20, PushBody: 4 << 20}
	for firstClass := range requests {
		runWithManager(t, func(t *testing.T, manager *Manager) {
			// The first class gets the shared pool.
			exhaustClass(t, manager, firstClass, "heavy")
			for class := range Replica {
				exhaustClass(t, manager, class, "heavy")
			}
			for class, size := range requests {
				granted := startReserve(t, manager, class, "other", size)
				if len(granted) == 0 {
					t.Fatalf("%s filled first: %d bytes of %s wait", firstClass, size, class)
				}
				if _, isGranted := manager.TryReserve(Request{Class: class, Tenant: "third", Bytes: manager.GetIsolatedBytes(class)}); isGranted {
					t.Errorf("%s filled first: the other tenants together exceed their share of %s", firstClass, class)
				}
				(<-granted).Release()
			}
		})
	}
}

func TestTailDoesNotBlockTheLargestReservation(t *testing.T) {
	for class := range classCount {
		runWithManager(t, func(t *testing.T, manager *Manager) {
			if _, isGranted := manager.TryReserve(Request{Class: Tail, Tenant: "tailer", Bytes: 14 << 20}); !isGranted {
				t.Fatal("expected memory for the tail")
			}
			if len(startReserve(t, manager, class, "other", 1<<30)) == 0 {
				t.Errorf("the largest reservation of %s waits for a tail", class)
			}
		})
	}
}

func TestRequestThatASlowUploadPreventsBlocksNoOtherClass(t *testing.T) {
	runWithManager(t, func(t *testing.T, manager *Manager) {
		upload := <-startReserve(t, manager, PushBody, "uploader", 1<<30)
		largest := startReserve(t, manager, LogResult, "exporter", 1<<30)
		publish := startReserve(t, manager, Publish, "", 1<<30)
		if len(largest) > 0 || len(publish) == 0 {
			t.Fatalf("expected only the merge to be granted, actual %d results and %d merges", len(largest), len(publish))
		}
		(<-publish).Release()
		(<-startReserve(t, manager, Aggregate, "other", manager.GetAvailableBytes(Aggregate))).Release()
		upload.Release()
		<-largest
	})
}
