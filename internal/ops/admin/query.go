package admin

import (
	"net/http"

	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/replica/explain"
)

// query serves a question to shards about features. It picks the shards and reads their answers by its view's definitions,
// so it fails if they may have gone by others. featuresIn names those that the result rests on.
func query[T any](h *handler, ask func(*http.Request, current.View) (T, error), featuresIn func(T) []string) http.HandlerFunc {
	return withView(h, current.ToRead, func(r *http.Request, before current.View) (result T, err error) {
		if result, err = ask(r, before); err != nil {
			return result, err
		}
		after, err := h.prover.View(r.Context(), current.ToRead)
		if err != nil {
			return result, err
		}
		return result, current.CheckOneSet(before.Map, after.Map, featuresIn(result)...)
	})
}

func explained(r *explain.Report) []string { return []string{r.Feature} }

func (r *Highest) features() []string { return []string{r.Feature} }

func (r *EventReport) features() (names []string) {
	for _, f := range r.Features {
		names = append(names, f.Name)
	}
	return names
}
