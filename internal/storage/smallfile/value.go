package smallfile

import (
	"fmt"
	"log/slog"
	"time"

	"example.com/velocity/internal/platform/host"
)

const retryAfter = 250 * time.Millisecond

// A Value is saved whenever it changes, and again until that succeeds. It belongs to the loop.
type Value[T comparable] struct {
	Host   host.Loop
	Logger *slog.Logger
	// What names it to an operator.
	What string
	// Write saves it, in one job at a time.
	Write func(T) error
	// OnLoop has Write called on the loop instead, and so before Set returns.
	OnLoop bool
	// Saved, if set, follows each success.
	Saved func()
	// Ended, if set, reports that the files are no longer this Value's to write.
	Ended func() bool
	// Stored is what a restart would find, or else something that was set later. Only its first value is the user's to give.
	Stored T

	wanted           T
	writing, waiting bool
	err              error
}

// Set has a value saved, unless a later one overtakes it.
func (v *Value[T]) Set(wanted T) {
	v.wanted = wanted
	v.saveIfDue()
}

// Err returns why the last save failed, or nil.
func (v *Value[T]) Err() error { return v.err }

func (v *Value[T]) saveIfDue() {
	if v.writing || v.wanted == v.Stored && v.err == nil || v.Ended != nil && v.Ended() {
		return
	}
	next := v.wanted
	if v.writing = true; v.OnLoop {
		v.written(next, v.Write(next))
		return
	}
	v.Host.Go(host.Urgent, func() {
		err := v.Write(next)
		v.Host.After(0, func() { v.written(next, err) })
	})
}

func (v *Value[T]) written(value T, err error) {
	if v.writing = false; err != nil {
		v.failed(err)
		return
	}
	v.Stored, v.err = value, nil
	if v.Saved != nil {
		v.Saved()
	}
	v.saveIfDue()
}

func (v *Value[T]) failed(err error) {
	if v.err == nil {
		v.Logger.Warn("can't save "+v.What+", and will keep trying", "error", err)
	}
	v.err = fmt.Errorf("can't save %s: %w", v.What, err)
	if v.waiting {
		return
	}
	v.waiting = true
	v.Host.After(retryAfter, func() {
		v.waiting = false
		v.saveIfDue()
	})
}
