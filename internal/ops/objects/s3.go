package objects

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	// callWithin ends a call to a server that has stalled.
	callWithin = time.Minute
	// conflictCode is S3's answer to a conditional write that overlaps another.
	conflictCode = "ConditionalRequestConflict"
)

type bucket struct {
	name, prefix string // which is empty, or ends in a slash
	endpoint     *url.URL
	keys         *credentials.Credentials
	client       atomic.Pointer[regionalClient]
}

type regionalClient struct {
	*minio.Client
	region string // empty if the client looks it up
}

// openBucket takes BUCKET/PREFIX, and the rest from the AWS_ variables.
func openBucket(place string) (Store, error) {
	address := cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com")
	endpoint, err := url.Parse(address)
	if err != nil || endpoint.Host == "" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("AWS_ENDPOINT_URL is %q, and must be a URL with no path, such as https://s3.example.com", address)
	}
	b := &bucket{endpoint: endpoint, keys: credentials.New(&keySource{role: new(credentials.IAM)})}
	b.name, b.prefix, _ = strings.Cut(path.Clean(place)+"/", "/")
	return b, b.useRegion(cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")))
}

func (b *bucket) useRegion(region string) error {
	client, err := minio.New(b.endpoint.Host, &minio.Options{Secure: b.endpoint.Scheme != "http", Region: region, Creds: b.keys})
	if err == nil {
		b.client.Store(&regionalClient{client, region})
	}
	return err
}

func (b *bucket) URL() string { return "s3://" + path.Join(b.name, b.prefix) }

// call moves to the region that the server names, since AWS_REGION is often the machine's and not the bucket's.
func (b *bucket) call(ctx context.Context, name string, do func(_ context.Context, _ *minio.Client, key string) error) error {
	ctx, cancel := context.WithTimeout(ctx, callWithin)
	defer cancel()
	client, key := b.client.Load(), b.prefix+name
	err := do(ctx, client.Client, key)
	if region := minio.ToErrorResponse(err).Region; region != "" && client.region != "" && region != client.region && b.useRegion(region) == nil {
		err = do(ctx, b.client.Load().Client, key)
	}
	switch code := minio.ToErrorResponse(err).Code; {
	case err == nil:
		return nil
	case code == minio.NoSuchKey:
		err = fs.ErrNotExist
	case code == minio.PreconditionFailed, code == conflictCode:
		err = ErrChanged
	case code == minio.AccessDenied:
		err = fmt.Errorf("%w: %w (S3 also says so of a missing file, unless you have s3:ListBucket)", fs.ErrPermission, err)
	}
	return fmt.Errorf("s3://%s/%s: %w", b.name, key, err)
}

func (b *bucket) Get(ctx context.Context, name string) (data []byte, tag string, err error) {
	err = b.call(ctx, name, func(ctx context.Context, client *minio.Client, key string) error {
		body, info, _, err := minio.Core{Client: client}.GetObject(ctx, b.name, key, minio.GetObjectOptions{})
		if err != nil {
			return err
		}
		defer body.Close()
		tag = info.ETag
		data, err = io.ReadAll(body)
		return err
	})
	return data, tag, err
}

func (b *bucket) put(ctx context.Context, name string, data []byte, o minio.PutObjectOptions) (tag string, err error) {
	o.DisableMultipart = true
	o.SendContentMd5 = true // a bucket with Object Lock wants it
	err = b.call(ctx, name, func(ctx context.Context, client *minio.Client, key string) error {
		info, err := client.PutObject(ctx, b.name, key, bytes.NewReader(data), int64(len(data)), o)
		tag = info.ETag
		return err
	})
	return tag, err
}

func (b *bucket) Put(ctx context.Context, name string, data []byte) error {
	_, err := b.put(ctx, name, data, minio.PutObjectOptions{})
	return err
}

// Swap looks first, since some servers let a condition pass on a file that has been deleted.
func (b *bucket) Swap(ctx context.Context, name, tag string, data []byte) (string, error) {
	if err := checkTag(ctx, b, name, tag); err != nil {
		return "", err
	}
	var o minio.PutObjectOptions
	if tag == "" {
		o.SetMatchETagExcept("*")
	} else {
		o.SetMatchETag(tag)
	}
	return b.put(ctx, name, data, o)
}

func (b *bucket) List(ctx context.Context, prefix string) (names []string, err error) {
	err = b.call(ctx, prefix, func(ctx context.Context, client *minio.Client, key string) error {
		names = nil
		for object := range client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: key}) {
			if object.Err != nil {
				return object.Err
			} else if !strings.HasSuffix(object.Key, "/") {
				names = append(names, strings.TrimPrefix(object.Key, b.prefix))
			}
		}
		return ctx.Err()
	})
	return names, err
}

func (b *bucket) Delete(ctx context.Context, name string) error {
	return b.call(ctx, name, func(ctx context.Context, client *minio.Client, key string) error {
		return client.RemoveObject(ctx, b.name, key, minio.RemoveObjectOptions{})
	})
}
