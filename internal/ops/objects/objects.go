// Package objects keeps a backup's files in a folder or in S3.
package objects

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
)

// A Store holds files whose names may have slashes. What a call has written is durable, and no reader sees half of it.
type Store interface {
	// URL returns what opens the store from any working folder.
	URL() string
	// Get returns fs.ErrNotExist for a missing file. The tag is for Swap.
	Get(ctx context.Context, name string) (data []byte, tag string, err error)
	Put(ctx context.Context, name string, data []byte) error
	// Swap is Put for a file that still has a tag, or is missing if that is empty. Otherwise it returns ErrChanged.
	// It also fails if a file that was put since the last Swap has vanished.
	Swap(ctx context.Context, name, tag string, data []byte) (newTag string, err error)
	// List returns the names that start with a prefix, and have no slash after it.
	List(ctx context.Context, prefix string) ([]string, error)
	// Delete takes a missing file for deleted.
	Delete(ctx context.Context, name string) error
}

// ErrChanged says that someone else has written a file.
var ErrChanged = errors.New("the file has changed")

// checkTag tests the condition of a Swap.
func checkTag(ctx context.Context, store Store, name, tag string) error {
	_, present, err := store.Get(ctx, name)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	} else if present != tag {
		return ErrChanged
	}
	return nil
}

// Open takes a folder's path, or s3://BUCKET/PREFIX.
func Open(url string) (Store, error) {
	scheme, rest, isURL := strings.Cut(url, "://")
	switch {
	case !isURL && url != "":
		return openFolder(url)
	case scheme == "file" && rest != "":
		return openFolder(rest)
	case scheme == "s3":
		return openBucket(rest)
	}
	return nil, fmt.Errorf("%q is neither a folder nor s3://BUCKET/PREFIX", url)
}
