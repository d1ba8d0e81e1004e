package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"

	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/storage/vfs"
)

// foundingNotes is a folder with a file for each cluster that init has founded. Emptied nodes look just like new ones,
// so only something outside them can tell a second founding from the first.
type foundingNotes string

func (n foundingNotes) path(cluster string) string {
	return filepath.Join(string(n), url.PathEscape(cluster)+".founded")
}

// checkFirst refuses a founding unless the folder shows it to be the first. One that takes no note shows nothing.
func (n foundingNotes) checkFirst(cluster string) error {
	if _, err := os.Stat(n.path(cluster)); err == nil {
		return fmt.Errorf("the nodes are empty, but %s says that the cluster %s was founded before, and a second one would count from zero: "+
			"start its other members, restore its backup into a --standby, or add --again if you mean that", n.path(cluster), cluster)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	trial, err := os.CreateTemp(string(n), ".founding-")
	if err != nil {
		return fmt.Errorf("init can't leave its note, and so can't tell whether this cluster is new: "+
			"give a lasting folder as --note-dir, or add --again if you know that it is: %w", err)
	}
	return errors.Join(trial.Close(), os.Remove(trial.Name()))
}

// add notes a founded cluster, unless its name has a note already.
func (n foundingNotes) add(ctx context.Context, client *admin.Client) error {
	status, err := client.Status(ctx)
	if err != nil {
		return err
	}
	if _, err := os.Stat(n.path(status.Cluster)); err == nil {
		return nil
	}
	return vfs.Publish(vfs.OS, n.path(status.Cluster), func(f vfs.File) error {
		_, err := f.WriteAt(fmt.Appendf(nil, "The cluster %s has been founded. While this file exists, \"velocity init\" needs --again to found another.\n", status.Cluster), 0)
		return err
	})
}
