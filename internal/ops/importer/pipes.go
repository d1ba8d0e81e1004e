package importer

import (
	"fmt"
	"os"

	"example.com/velocity/internal/ops/formats/source"
)

// checkNoPipe refuses an input whose end doesn't prove that its writer finished. Standard input may be a file.
func checkNoPipe(paths []string) error {
	for _, path := range paths {
		info, err := os.Stat(path)
		if path == source.Stdin {
			info, err = os.Stdin.Stat()
		}
		if err == nil && !info.Mode().IsRegular() && !info.IsDir() {
			return fmt.Errorf("--complete takes only files, and %s is none: a pipe also ends when its writer fails halfway. "+
				"Write the rows to a file, check that their writer succeeded, and import that. Nothing was loaded", path)
		}
	}
	return nil
}
