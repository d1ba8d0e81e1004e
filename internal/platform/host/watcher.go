package host

// A Watcher is a thread that can wait for file descriptors. Only real ones are.
type Watcher interface {
	// WatchSocket calls ready in each round for as long as fd can be read, or has failed.
	WatchSocket(fd int, ready func()) error
	// AwaitRoom says whether a watched socket's function is called for as long as it can be written, in place of read.
	AwaitRoom(fd int, wanted bool)
	// Unwatch comes before fd is closed. Unless it is called on the loop, one more call of ready may follow.
	Unwatch(fd int)
	// KeepCore belongs between the steps of a long round. It takes the thread's work back to its own core, if that has been moved.
	KeepCore()
}

// Rounds is a thread that works in rounds: it reads its sockets, runs what After was given, and then runs its tasks.
type Rounds interface {
	Host
	// NewTask is as a Loop's.
	NewTask(thread int, run func()) Task
	// NewLastTask ties run to the end of a round, so that it can send all that the round has queued.
	NewLastTask(run func()) Task
	// AroundInput has every later round call before as it begins, and after just before its tasks. Any thread may call it, once.
	AroundInput(before, after func())
}
