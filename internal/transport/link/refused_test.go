package link

import (
	"fmt"
	"io"
	"testing"
	"time"
)

func TestOnlyARefusalLengthensThePauseBetweenDialsToSeconds(t *testing.T) {
	l, refusal := New(Config{OfClient: true}), fmt.Errorf("%w: the token is revoked", ErrRefused)
	if refused, failed := l.pause(time.Minute, refusal), l.pause(time.Minute, io.EOF); refused < time.Second || failed > maxClientRedial*3/2 {
		t.Errorf("after a minute the pause is %v for a refusal, and %v for a failure", refused, failed)
	}
	if failed := New(Config{}).pause(time.Minute, io.EOF); failed > maxRedial {
		t.Errorf("after a minute a node's pause is %v", failed)
	}
}
