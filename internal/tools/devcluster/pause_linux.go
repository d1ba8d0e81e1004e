package devcluster

import "golang.org/x/sys/unix"

// stopping reports whether a child that was sent SIGSTOP still has a thread that runs.
func stopping(pid int) bool {
	var info unix.Siginfo
	return unix.Waitid(unix.P_PID, pid, &info, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT|unix.WNOHANG, nil) == nil && info.Signo == 0
}
