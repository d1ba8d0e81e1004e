package metrics

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/vfs"
)

// TimeSyncs returns a file system that reports how long the syncs of fs take, and how many fail.
func (r *Registry) TimeSyncs(fs vfs.FS) vfs.FS {
	return &timedFS{
		FS: fs,
		took: r.factory.NewHistogram(prometheus.HistogramOpts{
			Name: "velocity_sync_duration_seconds", Help: "Time to make a file's writes durable.", Buckets: latencyBuckets,
		}),
		failed: r.factory.NewCounter(prometheus.CounterOpts{Name: "velocity_sync_failures_total", Help: "Syncs that failed."}),
	}
}

type timedFS struct {
	vfs.FS
	took   prometheus.Observer
	failed prometheus.Counter
}

func (fs *timedFS) Create(path string) (vfs.File, error) { return fs.wrap(fs.FS.Create(path)) }

func (fs *timedFS) Open(path string) (vfs.File, error) { return fs.wrap(fs.FS.Open(path)) }

func (fs *timedFS) OpenDirect(path string) (vfs.File, error) {
	file, err := fs.FS.OpenDirect(path)
	if err != nil {
		return nil, err
	}
	return &timedDirectFile{file, fs}, nil
}

func (fs *timedFS) wrap(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &timedFile{file, fs}, nil
}

type timedFile struct {
	vfs.File
	fs *timedFS
}

func (f *timedFile) Sync() error {
	start := time.Now()
	return f.fs.observe(start, f.File.Sync())
}

// A timedDirectFile times each write with its sync, since either may be the one that waits for the disk.
type timedDirectFile timedFile

func (f *timedDirectFile) WriteAt(p []byte, offset int64) (int, error) {
	start := time.Now()
	if err := f.fs.observe(start, vfs.WriteSynced(f.File, p, offset)); err != nil {
		return 0, err
	}
	return len(p), nil
}

func (*timedDirectFile) Sync() error { return nil }

// A timedWriter times a write from the loop and back, since it may not go through the file's methods.
type timedWriter struct {
	vfs.Writer
	start time.Time
}

func (fs *timedFS) NewWriter(loop host.Loop, done func(error)) vfs.Writer {
	w := new(timedWriter)
	w.Writer = fs.FS.NewWriter(loop, func(err error) { done(fs.observe(w.start, err)) })
	return w
}

func (w *timedWriter) Write(f vfs.File, p []byte, offset int64) {
	w.start = time.Now()
	w.Writer.Write(f.(*timedDirectFile).File, p, offset)
}

func (fs *timedFS) observe(start time.Time, err error) error {
	fs.took.Observe(time.Since(start).Seconds())
	if err != nil {
		fs.failed.Inc()
	}
	return err
}
