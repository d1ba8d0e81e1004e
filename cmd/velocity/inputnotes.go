package main

import (
	"errors"
	"fmt"
	"os"

	"example.com/velocity/internal/ops/formats/source"
)

// showUndeclared prints the names that an error gives only by number, if standard error is a terminal.
// A name may be an identifier that has strayed into a header, so it must reach no file or log.
func showUndeclared(err error) {
	undeclared, found := errors.AsType[source.UndeclaredError](err)
	if info, err := os.Stderr.Stat(); found && err == nil && info.Mode()&os.ModeCharDevice != 0 {
		fmt.Fprintf(os.Stderr, "Not declared: %.64q\n", undeclared.Names)
	}
}

func warnOfMissingLineEnd(paths ...string) {
	for _, path := range paths {
		fmt.Fprintf(os.Stderr, "Warning: %s: %v. That cell was taken as it is.\n", path, source.ErrNoLastLineEnd)
	}
}
