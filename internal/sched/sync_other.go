//go:build !linux

package sched

func yieldToSyncs() {}
