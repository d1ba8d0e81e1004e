package admin

import (
	"context"
	"net/http"
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/replica/files"
)

const erasePreviewPath = erasePath + "/preview"

// An ErasePreview says what an erasure would take. It lists only the fields that would lose something.
type ErasePreview struct {
	Losses []Loss `json:"losses"`
	// KeptLogs have yet to be handed back. An erasure is off their disks only after that.
	KeptLogs []KeptLog `json:"kept_logs,omitempty"`
	// Unasked names the nodes that didn't answer, and may have such logs too. It is empty unless a risk was ever accepted.
	Unasked []string `json:"unasked,omitempty"`
}

// A KeptLog is a folder on a node.
type KeptLog struct {
	Node   string `json:"node"`
	Folder string `json:"folder"`
}

// A Loss sums up the stored events that would lose one field.
type Loss struct {
	Field  string    `json:"field"`
	Copies int64     `json:"copies"` // an event that was sent twice may count twice
	Oldest time.Time `json:"oldest"`
	Newest time.Time `json:"newest"`
}

// PreviewErasure changes nothing.
func (c *Client) PreviewErasure(ctx context.Context, requests ...EraseRequest) (*ErasePreview, error) {
	preview := new(ErasePreview)
	return preview, c.postErase(ctx, erasePreviewPath, requests, preview)
}

func (h *handler) previewErasure(r *http.Request, view current.View) (*ErasePreview, error) {
	marks, err := h.readMarks(r, view)
	if err != nil {
		return nil, err
	}
	found, err := h.newFanout(view.Map).losses(r.Context(), marks)
	if err != nil {
		return nil, err
	}
	preview := &ErasePreview{Losses: []Loss{}}
	for number, name := range view.Map.LatestFeatures().FieldNames() {
		if s, seen := found[uint8(number)]; seen {
			preview.Losses = append(preview.Losses, Loss{name, s.Copies, time.UnixMilli(s.Oldest).UTC(), time.UnixMilli(s.Newest).UTC()})
		}
	}
	h.previewKeptLogs(r.Context(), view.Map, preview)
	return preview, nil
}

func (h *handler) previewKeptLogs(ctx context.Context, m *cluster.Map, preview *ErasePreview) {
	locals, errs := AskAll(ctx, h.Others, m, h.Self, localStatusPath, h.ownStatus)
	for i, n := range m.Nodes {
		if errs[i] != nil && m.Risks() != (cluster.Risks{}) {
			preview.Unasked = append(preview.Unasked, n.Name)
		}
		for _, folder := range slices.DeleteFunc(locals[i].Status.KeptLogs, files.OfControlShard) {
			preview.KeptLogs = append(preview.KeptLogs, KeptLog{n.Name, folder})
		}
	}
}
