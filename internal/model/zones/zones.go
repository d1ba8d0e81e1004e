// Package zones has the rules of time zones.
//
// They are built in, because Go's own copy and a machine's files are often a year old, and differ from one machine to the next.
// zoneinfo.zip is compiled from IANA's database, which is in the public domain. Run update.sh before each release.
package zones

import (
	"archive/zip"
	_ "embed"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"time"
)

//go:embed zoneinfo.zip
var builtIn string

// Load finds a zone by its name. It goes by the built-in rules, unless $ZONEINFO names others.
func Load(name string) (*time.Location, error) {
	if os.Getenv("ZONEINFO") != "" || name == "Local" {
		return time.LoadLocation(name)
	}
	files, err := zip.NewReader(strings.NewReader(builtIn), int64(len(builtIn)))
	if err != nil {
		return nil, err
	}
	rules, err := fs.ReadFile(files, strings.TrimPrefix(name, "posix/")) // many machines have a copy of each zone there
	if err != nil {
		return nil, fmt.Errorf("unknown time zone %s", name)
	}
	return time.LoadLocationFromTZData(name, rules)
}
