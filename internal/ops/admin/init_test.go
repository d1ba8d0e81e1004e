package admin

import (
	"errors"
	"fmt"
	"testing"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
)

// justStarted is an empty node for which init waits, once it has found nothing wrong.
type justStarted struct{ Founder }

func (justStarted) HasBelonged() (bool, error) { return false, nil }
func (justStarted) JustStarted() bool          { return true }
func (justStarted) MapDigest() string          { return "same" }

func TestAClusterIsNotFoundedWithDefinitionsThatItCouldNotChange(t *testing.T) {
	errGoesOn := errors.New("init goes on")
	for features, want := range map[int]error{20: errGoesOn, 60: control.ErrRefused} {
		text := []byte("fields: {card: key, bin: label}\nfeatures:\n- {name: first, events: auth, by: card, window: 1d, where: {bin: &risky [0")
		for i := range 255 {
			text = fmt.Appendf(text, ", b%030d", i)
		}
		text = append(text, "]}}\n"...)
		for i := range features {
			text = fmt.Appendf(text, "- {name: f%d, events: auth, by: card, window: %dm, where: {bin: *risky}}\n", i, i+1)
		}
		client, fakes := startFakes(t)
		m := must.Get(cluster.NewMap("test", "f", fakes[0].m.Nodes, 3, 1, must.Get(featurefile.Parse("test", text))))
		for _, n := range fakes {
			n.m, n.Founder = m, justStarted{}
		}
		if _, err := client.Init(t.Context(), InitOptions{}, func(string) error { return errGoesOn }); !errors.Is(err, want) {
			t.Errorf("with %d features, got %v", features, err)
		}
	}
}
