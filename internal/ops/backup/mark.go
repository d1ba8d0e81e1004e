package backup

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/ops/objects"
)

// markName is the file with the mark of the latest promotion. It is replaced only by a conditional write.
const markName = "promotion.json"

// A markFile is that file, as it was read.
type markFile struct {
	Backup string `json:"backup"` // its id, so that the file means nothing to a later backup in the same place
	region.Mark
	// Past is a promotion that this one was forced past, of which the file may have been the only record.
	Past *region.Mark `json:"past,omitempty"`
	// Reclaimed is the last term that the backup's own cluster began by a mark here, which another may have replaced since.
	Reclaimed uint64 `json:"reclaimed,omitempty"`
	tag       string
}

// readMark returns a zero Mark if no cluster has been promoted past a backup.
func readMark(ctx context.Context, store objects.Store, backupID string) (markFile, error) {
	data, tag, err := store.Get(ctx, markName)
	var stored markFile
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return stored, err
	case json.Unmarshal(data, &stored) != nil || stored.By == "":
		return stored, refuse("the backup's %s is cut short or altered. It says which cluster was promoted, so delete it only if you know that none was", markName)
	case stored.Backup != backupID:
		stored = markFile{}
	}
	return markFile{backupID, stored.Mark, stored.Past, stored.Reclaimed, tag}, nil
}

// replace returns objects.ErrChanged if another promotion has come first.
func (f markFile) replace(ctx context.Context, store objects.Store, mark region.Mark) error {
	f.Mark = mark
	data, _ := json.Marshal(f) // names and numbers always encode
	_, err := store.Swap(ctx, markName, f.tag, append(data, '\n'))
	return err
}

// latestRival returns the latest promotion of another cluster that a backup tells of, or a zero Mark.
func (b *opened) latestRival(store objects.Store, self string) region.Mark {
	if latest := b.source(store).LatestPromotion(); latest.By != self {
		return latest
	} else if b.mark.By == self && b.mark.Past != nil {
		return *b.mark.Past
	}
	return region.Mark{}
}

// settleRoles leaves one of two active clusters. It demotes this one if the source knows of a later promotion, and marks a source that is behind.
func (p *pass) settleRoles(ctx context.Context) error {
	self, t := p.view.Map.ID, &p.view.Map.Coverage
	if later := t.Overtaker(self, p.source); later != nil {
		logYield(p.Log, *later)
		_, err := p.change(ctx, &control.Yield{To: *later})
		return err
	}
	if t.OwesMarkTo(self, p.source) {
		if err := p.backup.mark.replace(ctx, p.Store, t.Promotion(self)); err != nil {
			p.warn(`the backup can't be told of this cluster's promotion, so run "velocity demote" on its source`, "error", err)
		}
	}
	if err := p.restoreLease(ctx); err != nil {
		return err
	}
	p.noteStandby(ctx)
	return nil
}

func logYield(log *slog.Logger, to region.Mark) {
	log.Warn("another cluster has been promoted, so this one is a standby", "cluster", to.By, "term", to.Term)
}
