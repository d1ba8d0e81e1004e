//go:build !slowdisk

package vfs

import "example.com/velocity/internal/platform/host"

func waitIfSlowed() {}

func laterIfSlowed(_ host.Loop, done func(error)) func(error) { return done }
