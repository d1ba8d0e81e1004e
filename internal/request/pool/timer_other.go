//go:build !linux

package pool

type shortTimer = plainTimer

func newShortTimer() *shortTimer { return newPlainTimer() }
