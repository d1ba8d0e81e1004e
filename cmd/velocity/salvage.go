package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/dustin/go-humanize/english"

	"example.com/velocity/internal/node"
	"example.com/velocity/internal/platform/dirlock"
	"example.com/velocity/internal/replica/files"
	"example.com/velocity/internal/storage/vfs"
)

type salvageCommand struct {
	clusterFlags
	reportFlags
	Dir string `arg:"" help:"A stopped node's data folder." type:"existingdir"`
}

func (*salvageCommand) Help() string {
	return `Use it for a folder that the cluster won't take back as it is: that of a node which was removed, or which ran on the side of a fork that you have stopped. Run it on the folder's machine, as the node's user. --addr is a node of the cluster that goes on, which must have the same name, secret and id. The folder then holds only its logs. Start a node on it as on an empty one, and that node imports the events, erasures and fields that the cluster lacks. If the command is interrupted, run it again.

Examples:

	velocity salvage /var/lib/velocity --addr 10.0.0.1:7400 --ca creds/ca.pem --token-file creds/admin.token`
}

func (c *salvageCommand) Run(ctx context.Context) error {
	if err := checkOwnDataFolder(c.Dir); err != nil {
		return err
	}
	lock, err := dirlock.Acquire(c.Dir)
	if err != nil {
		return fmt.Errorf("its node must be stopped: %w", err)
	}
	defer lock.Close()
	client, err := c.admin()
	if err != nil {
		return err
	}
	m, err := client.Map(ctx)
	if err != nil {
		return fmt.Errorf("--addr must be a node of the cluster that goes on: %w", err)
	}
	if err := vfs.SyncFileSystem(c.Dir); err != nil { // the folder may have just been copied here
		return err
	}
	report, err := node.Salvage(vfs.OS, c.Dir, m)
	if err != nil {
		return err
	}
	return c.print(report, func() { printSalvaged(c.Dir, report) })
}

// checkOwnDataFolder refuses another user's folder, since the node couldn't read or delete the files that this process makes.
func checkOwnDataFolder(dir string) error {
	info, err := os.Stat(filepath.Join(dir, "shards"))
	if err != nil {
		return fmt.Errorf("%s isn't a node's data folder, or that node runs as another user: %w", dir, err)
	}
	if user := int(info.Sys().(*syscall.Stat_t).Uid); user != os.Geteuid() {
		return fmt.Errorf("the node in %s runs as user %d; run this command as that user", dir, user)
	}
	return nil
}

func printSalvaged(dir string, report *node.Salvaged) {
	ofEvents := slices.DeleteFunc(slices.Clone(report.KeptLogs), files.OfControlShard)
	fmt.Printf("%s now holds %s to hand back. Start a node on it, with --join if the cluster doesn't list that node.\n",
		dir, english.Plural(len(ofEvents), "log", ""))
	fmt.Println(`"velocity status" names the logs until the cluster has their events.`)
	if report.Damaged {
		fmt.Println("Part of the write-ahead log was damaged, so some of the node's last events may be missing.")
	}
}
