package shardlog

import "errors"

// waitingDrafts returns, oldest first, the segments that are finished, and too young to take their files' place.
func (a *packer) waitingDrafts() []*draft {
	if drafts := a.waiting.Load(); drafts != nil {
		return *drafts
	}
	return nil
}

// newestDraft returns nil if none is under way or waiting.
func (a *packer) newestDraft() *draft {
	d, waiting := a.draft.Load(), a.waitingDrafts()
	if d == nil && len(waiting) > 0 {
		return waiting[len(waiting)-1]
	}
	return d
}

// waitHasEnded reports that the oldest waiting draft is old enough, or has lost a file.
func (a *packer) waitHasEnded(v *view) bool {
	waiting := a.waitingDrafts()
	return len(waiting) > 0 && (waiting[0].replacesAt <= v.state.Time || waiting[0].files(v) == nil)
}

func (a *packer) endWaits(pace func()) (err error) {
	for err == nil && a.waitHasEnded(a.log.view.Load()) {
		waiting := a.waitingDrafts()
		err = a.replaceWith(waiting[0], pace)
		a.waiting.Store(new(waiting[1:]))
	}
	return err
}

func (a *packer) replaceWith(finished *draft, pace func()) error {
	old := finished.files(a.log.view.Load())
	if old == nil {
		return finished.discard(nil, pace)
	}
	segment := finished.file
	segment.time = old[len(old)-1].time
	_, err := a.replace(old, segment, pace)
	return err
}

func (a *packer) dropWaiting(pace func()) (err error) {
	waiting := a.waitingDrafts()
	a.waiting.Store(nil)
	for _, d := range waiting {
		err = errors.Join(err, d.discard(nil, pace))
	}
	return err
}
