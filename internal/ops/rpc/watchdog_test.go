package rpc

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

func TestAProbedCallLastsAsLongAsItsNodeAnswers(t *testing.T) {
	const limit, call = 10 * time.Second, time.Hour
	for name, c := range map[string]struct {
		probe func(context.Context) error
		lasts time.Duration
	}{
		"answers":  {func(context.Context) error { return nil }, call},
		"hangs":    {func(ctx context.Context) error { return context.Cause(ended(ctx)) }, 5*time.Second + limit},
		"is wrong": {func(context.Context) error { return answer(http.StatusBadRequest) }, 5 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			ctx, watchdog := Watch(t.Context(), limit)
			go watchdog.Probe(5*time.Second, time.Second, c.probe)
			select {
			case <-ctx.Done():
			case <-time.After(call):
			}
			err := watchdog.End(ctx.Err())
			if time.Since(began) != c.lasts || errors.Is(err, ErrSilent) != (c.lasts < call) || ClassOf(err) != TryAgain {
				t.Errorf("with a node that %s, got %v after %v", name, err, time.Since(began))
			}
		})
	}
}

// ended waits for the end of a context.
func ended(ctx context.Context) context.Context {
	<-ctx.Done()
	return ctx
}
