package rpc

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/velocity/internal/model/cluster"
)

func answer(status int) error { return fmt.Errorf("wrapped: %w", &Error{Status: status}) }

func TestTheClassOfAnErrorDecidesWhetherItIsTriedAgain(t *testing.T) {
	for name, c := range map[string]struct {
		err                error
		again, againVaried bool
	}{
		"a broken connection":     {io.ErrUnexpectedEOF, true, true},
		"an outage":               {answer(http.StatusServiceUnavailable), true, true},
		"a quota":                 {answer(http.StatusTooManyRequests), true, true},
		"a node's refusal":        {answer(http.StatusConflict), false, true},
		"a bad request":           {answer(http.StatusBadRequest), false, true},
		"an unknown token":        {answer(http.StatusUnauthorized), false, false},
		"a weak token":            {answer(http.StatusForbidden), false, false},
		"the command's refusal":   {Refuse(answer(http.StatusServiceUnavailable)), false, false},
		"damage beside an outage": {errors.Join(answer(http.StatusBadGateway), Damage(io.EOF)), false, false},
	} {
		for varies, again := range map[bool]bool{false: c.again, true: c.againVaried} {
			synctest.Test(t, func(t *testing.T) {
				attempts := 0
				err := Retry{Patience: time.Second, Pause: time.Second, Varies: varies}.Do(t.Context(), func() error {
					attempts++
					return c.err
				})
				if !errors.Is(err, c.err) || (attempts > 1) != again {
					t.Errorf("after %s, with Varies %v, got %v in %d attempts", name, varies, err, attempts)
				}
			})
		}
	}
}

func TestPatienceCountsFromTheLastProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		retry := Retry{Patience: time.Minute, Pause: time.Second, Progress: new(Progress)}
		retry.Progress.Note()
		time.Sleep(time.Hour) // earlier progress doesn't shorten it
		began := time.Now()
		time.AfterFunc(45500*time.Millisecond, retry.Progress.Note)
		if err := retry.Do(t.Context(), func() error { return io.EOF }); err == nil || time.Since(began) != 106*time.Second {
			t.Errorf("got %v after %v", err, time.Since(began))
		}
	})
}

func TestEndlessPatienceEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Hour-time.Minute)
		defer cancel()
		heard := 0
		retry := Retry{Patience: Forever, Pause: time.Hour, Retrying: func(error) { heard++ }}
		if err := retry.Do(ctx, func() error { return io.EOF }); !errors.Is(err, io.EOF) || heard != 100 {
			t.Errorf("got %v after %d repeats", err, heard)
		}
	})
}

func TestCallsKeepAwayFromANodeThatFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := NewNodes("tunnel", time.Minute)
		nodes.Follow(&cluster.Map{Nodes: []cluster.Node{{Addr: "down"}, {Addr: "up"}}})
		var asked []string
		for range 2 {
			err := nodes.Do(t.Context(), "it", func(addr string) error {
				if asked = append(asked, addr); addr != "up" {
					return io.EOF
				}
				return nil
			})
			if err != nil {
				t.Fatal(err)
			}
		}
		if want := []string{"tunnel", "down", "up", "up"}; !slices.Equal(asked, want) {
			t.Errorf("it asked %v", asked)
		}
	})
}
