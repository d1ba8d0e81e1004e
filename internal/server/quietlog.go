package server

import (
	"context"
	"log/slog"
	"sync"
	"time"
)

const quietPeriod = 10 * time.Second

// A quietLog is for what callers can cause at will. It logs each kind of thing at most once a quietPeriod.
type quietLog struct {
	log *slog.Logger

	mu     sync.Mutex
	since  time.Time
	logged map[string]bool // since then
}

func (q *quietLog) warn(message string, args ...any) {
	q.logOnce(message, slog.LevelWarn, message, args...)
}

func (q *quietLog) logOnce(kind string, level slog.Level, message string, args ...any) {
	q.mu.Lock()
	if time.Since(q.since) > quietPeriod {
		q.since, q.logged = time.Now(), map[string]bool{}
	}
	repeated := q.logged[kind]
	q.logged[kind] = true
	q.mu.Unlock()
	if !repeated {
		q.log.Log(context.Background(), level, message, args...)
	}
}
