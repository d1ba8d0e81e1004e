package control

import (
	"errors"
	"fmt"
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/testing/must"
)

func TestAClusterIsNotFoundedWithDefinitionsThatItCouldNotChange(t *testing.T) {
	for features, want := range map[int]error{20: nil, 60: ErrRefused} {
		text := []byte("fields: {card: key, bin: label}\nfeatures:\n- {name: first, events: auth, by: card, window: 1d, where: {bin: &risky [0")
		for i := range 255 {
			text = fmt.Appendf(text, ", b%030d", i)
		}
		text = append(text, "]}}\n"...)
		for i := range features {
			text = fmt.Appendf(text, "- {name: f%d, events: auth, by: card, window: %dm, where: {bin: *risky}}\n", i, i+1)
		}
		m := must.Get(cluster.NewMap("c", "", []cluster.Node{{ID: 1, Name: "n1"}}, 1, 1, must.Get(featurefile.Parse("test", text))))
		if err := CheckFounding(m, version.Second); !errors.Is(err, want) {
			t.Errorf("with %d features, got %v", features, err)
		}
	}
}
