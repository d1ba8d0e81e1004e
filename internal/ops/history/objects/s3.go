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
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// callWithin ends a call to a server that has stalled.
const callWithin = time.Minute

type bucket struct {
	client       *minio.Client
	name, prefix string // which is empty, or ends in a slash
}

// openBucket takes BUCKET/PREFIX, and the rest from where AWS's own tools do.
func openBucket(place string) (Store, error) {
	address := cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com")
	endpoint, err := url.Parse(address)
	if err != nil || endpoint.Host == "" {
		return nil, fmt.Errorf("AWS_ENDPOINT_URL is %q, and must be a URL such as https://s3.example.com", address)
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Secure: endpoint.Scheme != "http", Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
		Creds: credentials.NewChainCredentials([]credentials.Provider{new(credentials.EnvAWS), new(credentials.FileAWSCredentials), new(credentials.IAM)}),
	})
	name, prefix, _ := strings.Cut(path.Clean(place)+"/", "/")
	return bucket{client, name, prefix}, err
}

func (b bucket) URL() string { return "s3://" + path.Join(b.name, b.prefix) }

func (b bucket) explain(name string, err error) error {
	switch code := minio.ToErrorResponse(err).Code; {
	case err == nil:
		return nil
	case code == minio.NoSuchKey:
		err = fs.ErrNotExist
	case code == minio.PreconditionFailed:
		err = ErrChanged
	}
	return fmt.Errorf("s3://%s/%s%s: %w", b.name, b.prefix, name, err)
}

func (b bucket) Get(ctx context.Context, name string) ([]byte, string, error) {
	ctx, cancel := context.WithTimeout(ctx, callWithin)
	defer cancel()
	body, info, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.prefix+name, minio.GetObjectOptions{})
	if err != nil {
		return nil, "", b.explain(name, err)
	}
	defer body.Close()
	data, err := io.ReadAll(body)
	return data, info.ETag, b.explain(name, err)
}

func (b bucket) put(ctx context.Context, name string, data []byte, o minio.PutObjectOptions) (tag string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, callWithin)
	defer cancel()
	o.DisableMultipart = true
	info, err := b.client.PutObject(ctx, b.name, b.prefix+name, bytes.NewReader(data), int64(len(data)), o)
	return info.ETag, b.explain(name, err)
}

func (b bucket) Put(ctx context.Context, name string, data []byte) error {
	_, err := b.put(ctx, name, data, minio.PutObjectOptions{})
	return err
}

func (b bucket) Swap(ctx context.Context, name, tag string, data []byte) (string, error) {
	var o minio.PutObjectOptions
	if tag == "" {
		o.SetMatchETagExcept("*")
	} else {
		o.SetMatchETag(tag)
	}
	return b.put(ctx, name, data, o)
}

func (b bucket) List(ctx context.Context, prefix string) (names []string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, callWithin)
	defer cancel()
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix + prefix}) {
		if object.Err != nil {
			return nil, b.explain(prefix, object.Err)
		} else if !strings.HasSuffix(object.Key, "/") {
			names = append(names, strings.TrimPrefix(object.Key, b.prefix))
		}
	}
	return names, ctx.Err()
}

func (b bucket) Delete(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, callWithin)
	defer cancel()
	return b.explain(name, b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{}))
}
