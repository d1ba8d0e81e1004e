package floor

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"

	"golang.org/x/sys/unix"

	"example.com/velocity/bench/internal/openloop"
)

const journalSize = 64 << 20

// ServeNode is the whole life of a node that Measure has started.
func ServeNode(ctx context.Context, dir string) error {
	listener, err := net.FileListener(os.Stdin)
	if err != nil {
		return err
	}
	return Serve(ctx, listener, dir)
}

// Serve takes one caller's events until it hangs up. It commits in groups: one write and one fdatasync for all the frames that came
// during the last, which then go back as their own acknowledgements.
func Serve(ctx context.Context, listener net.Listener, dir string) error {
	journal, err := newJournal(dir)
	if err != nil {
		return err
	}
	defer journal.Close()
	fmt.Println("ready")
	conn, err := listener.Accept()
	if err != nil {
		return err
	}
	defer conn.Close()
	ctx, hungUp := context.WithCancel(ctx)
	defer hungUp()
	arrived, replies := openloop.NewQueue[byte](), newSender(ctx, conn)
	go func() {
		readFrames(conn, func(frames []byte) { arrived.Add(frames...) })
		hungUp()
	}()
	offset := 0
	return arrived.Serve(ctx, func(frames []byte) error {
		if offset+len(frames) > journalSize {
			offset = 0
		}
		if _, err := journal.WriteAt(frames, int64(offset)); err != nil {
			return err
		}
		if err := unix.Fdatasync(int(journal.Fd())); err != nil {
			return err
		}
		offset += len(frames)
		replies.Add(frames...)
		return nil
	})
}

// newJournal writes a nameless file in full, since overwriting syncs about three times as fast as appending.
func newJournal(dir string) (*os.File, error) {
	journal, err := os.CreateTemp(dir, "journal")
	if err != nil {
		return nil, err
	}
	// One large write would be cached in large folios, each of which a small write then dirties whole.
	for page, size := make([]byte, 4096), 0; size < journalSize && err == nil; size += len(page) {
		_, err = journal.Write(page)
	}
	return journal, errors.Join(err, journal.Sync(), os.Remove(journal.Name()))
}
