package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/server/httpapi"
)

// WithTombstones returns a map with all its tombstones, which its JSON lacks.
func (c Client) WithTombstones(ctx context.Context, m *cluster.Map) (*cluster.Map, error) {
	for g := new(cluster.Gathering); !m.HasTombstones(); {
		var d cluster.Difference
		after := g.Place(m)
		err := c.exchange(ctx, http.MethodGet, fmt.Sprintf("tombstones?after=%d&digest=%d", after.Count, after.Digest), nil, func(reply io.Reader) error {
			encoded, err := io.ReadAll(reply)
			if err == nil {
				d, err = cluster.DecodeDifference(encoded)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
		complete, goOn := g.Take(m, d)
		if complete != nil {
			m = complete
		} else if !goOn {
			return nil, errors.New("the node doesn't have the cluster's latest tombstones; try again")
		}
	}
	return m, nil
}

func (h *handler) tombstones(w http.ResponseWriter, r *http.Request) {
	count, countErr := strconv.ParseUint(r.FormValue("after"), 10, 32)
	digest, digestErr := strconv.ParseUint(r.FormValue("digest"), 10, 64)
	if err := errors.Join(countErr, digestErr); err != nil {
		httpapi.WriteError(w, http.StatusBadRequest, "invalid_request", err.Error())
		return
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	_, _ = w.Write(h.node.Map().TombstonesAfter(event.Place{Count: int(count), Digest: digest}).Append(nil)) // the caller checks what it gets
}
