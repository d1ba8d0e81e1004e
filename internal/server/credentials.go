package server

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"example.com/velocity/internal/storage/smallfile"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/transport/security"
)

const (
	reloadEvery = time.Second
	historyFile = "token-history"
)

func (s *server) recallTokens(path string) error {
	saved, err := smallfile.Read(vfs.OS, path)
	switch {
	case err == nil:
		return s.Credentials.Recall(saved)
	case !smallfile.Gone(err):
		return fmt.Errorf("neither copy of the tokens' history can be read; if that lasts, delete both, which forgets the revoked tokens: %w", err)
	case !errors.Is(err, fs.ErrNotExist):
		s.Log.Warn("this node has forgotten which tokens were revoked, and asks the control shard's nodes", "error", err)
	}
	s.awaitsRevocations.Store(true)
	return nil
}

// followCredentials keeps them current until stop, and their history in the data folder.
func (s *server) followCredentials(ctx context.Context) (stop func(), _ error) {
	path := filepath.Join(s.DataDir, historyFile)
	if err := s.recallTokens(path); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var saved []byte // nothing at first, so that a damaged copy is mended
	reloaded, ended := make(chan struct{}, 1), make(chan struct{})
	go s.reloadCredentials(ctx, reloaded)
	save := func() {
		if s.awaitsRevocations.Load() { // the next process would take the file's tokens for a history
			return
		}
		if history := s.Credentials.History(); !bytes.Equal(history, saved) {
			if err := smallfile.Write(vfs.OS, path, history); err != nil {
				s.quiet.warn("the tokens' history can't be saved", "error", err)
				return
			}
			saved = history
		}
	}
	save()
	go func() { // apart, so that a slow disk holds up no revocation
		defer close(ended)
		for range reloaded {
			save()
		}
	}()
	return func() {
		cancel()
		<-ended
	}, nil
}

// reloadCredentials signals each reload, and closes the channel at its end.
func (s *server) reloadCredentials(ctx context.Context, reloaded chan<- struct{}) {
	defer close(reloaded)
	for tick := time.Tick(reloadEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		before, callers := s.Credentials.Expiry(), s.Credentials.Callers()
		if err := s.Credentials.Reload(); err != nil {
			s.quiet.warn("the credentials can't be reloaded, so the last good ones stay", "error", err)
		}
		select {
		case reloaded <- struct{}{}:
		default:
		}
		if after := s.Credentials.Expiry(); !after.Equal(before) {
			s.Log.Info("loaded a new certificate", "expires", after)
		}
		if after := s.Credentials.Callers(); !slices.Equal(after, callers) {
			s.Log.Info("loaded new tokens", "added", without(after, callers), "revoked", without(callers, after))
		}
		if stale := s.Credentials.StillRevoked(); len(stale) > 0 {
			s.quiet.warn("tokens that were revoked are listed again, and stay revoked; delete their lines, or give them new names to allow them", "callers", stale)
		}
	}
}

func without(all, others []security.Caller) []security.Caller {
	return slices.DeleteFunc(slices.Clone(all), func(c security.Caller) bool { return slices.Contains(others, c) })
}
