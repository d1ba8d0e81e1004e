package trust

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
)

// PlaceOf returns the Place of a real folder. A copy of its files has another birth, and a snapshot of its volume is told
// apart by the machine. What can't be read is left out.
func PlaceOf(dir string) Place {
	machine, _ := os.ReadFile("/etc/machine-id")
	name, _ := os.Hostname()
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q %s", machine, name, birthOf(dir)))
	return Place(binary.LittleEndian.Uint64(sum[:]))
}
