// Package share keeps a package's tests to a part of a large machine.
//
// go test runs as many packages at once as there are cores, and each runs that many tests. So the load grows with the square of the cores.
package share

import (
	"flag"
	"runtime"
	"strconv"
)

// Cores returns a quarter of the cores, or up to four if that is more.
func Cores() int {
	all := runtime.GOMAXPROCS(0)
	return max(all/4, min(all, 4))
}

// LimitTests makes Cores the default of -parallel. It is for a TestMain.
func LimitTests() {
	_ = flag.Set("test.parallel", strconv.Itoa(Cores())) // every test binary has it
	flag.Parse()
}
