package trust

import "example.com/velocity/internal/storage/smallfile"

// Files returns the names of what a Folder writes.
func Files() []string {
	return append(smallfile.Copies(resumesFile), File, File+smallfile.SpareSuffix)
}
