package main

import (
	"os"

	"ringlog/internal/sched"
)

func init() {
	if len(os.Args) > 1 && (os.Args[1] == "serve" || os.Args[1] == "objstore") {
		sched.RestartWithTimerSlack()
	}
}
