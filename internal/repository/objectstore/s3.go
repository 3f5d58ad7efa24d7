package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	// transferTimeout bounds one object's transfer with its retries, in case the server stalls in a body.
	transferTimeout = 15 * time.Minute
	// The library retries a request until its response begins. maxReadAttemptCount bounds the responses that break off.
	maxReadAttemptCount    = 5
	maxIdleConnectionCount = 256
)

// SecretVariables are the environment variables that give access to a bucket.
var SecretVariables = []string{"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"}

type bucketStore struct {
	client *minio.Client
	// prefix is empty, or ends with a slash.
	bucket, prefix string
	leaseInterval  time.Duration
}

// openBucket has no default endpoint and discovers no credentials, so it contacts only the host that the operator has named.
func openBucket(location string, getVariable func(string) string) (Store, error) {
	readVariable := func(name string) string { return strings.TrimSpace(getVariable(name)) }
	bucket, prefix, _ := strings.Cut(location, "/")
	if err := s3utils.CheckValidBucketName(bucket); err != nil {
		return nil, fmt.Errorf("bucket %q: %w", bucket, err)
	}
	if prefix = strings.Trim(prefix, "/"); prefix != "" {
		prefix += "/"
	}
	endpointText := cmp.Or(readVariable("AWS_ENDPOINT_URL_S3"), readVariable("AWS_ENDPOINT_URL"))
	endpoint, err := url.Parse(strings.TrimRight(endpointText, "/"))
	if err != nil || endpoint.Scheme != "https" && endpoint.Scheme != "http" || endpoint.Host == "" || endpoint.Path != "" {
		return nil, fmt.Errorf("AWS_ENDPOINT_URL is %q, expected the S3 service as https://HOST[:PORT]", endpointText)
	}
	keyID, secret := readVariable("AWS_ACCESS_KEY_ID"), readVariable("AWS_SECRET_ACCESS_KEY")
	if keyID == "" || secret == "" {
		return nil, fmt.Errorf("AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY must be set for bucket %q", bucket)
	}
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost, transport.WriteBufferSize = maxIdleConnectionCount, 256<<10
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds: credentials.NewStaticV4(keyID, secret, readVariable("AWS_SESSION_TOKEN")), Secure: endpoint.Scheme == "https", Transport: transport,
		Region: cmp.Or(readVariable("AWS_REGION"), readVariable("AWS_DEFAULT_REGION")),
	})
	if err != nil {
		return nil, fmt.Errorf("AWS_ENDPOINT_URL %q: %w", endpointText, err)
	}
	return &bucketStore{client: client, bucket: bucket, prefix: prefix, leaseInterval: defaultLeaseInterval}, nil
}

func (s *bucketStore) Close() {}

func (s *bucketStore) Put(ctx context.Context, name string, data []byte) error {
	return s.putObject(ctx, name, data, minio.PutObjectOptions{})
}

func (s *bucketStore) Create(ctx context.Context, name string, data []byte) error {
	var options minio.PutObjectOptions
	options.SetMatchETagExcept("*")
	err := s.putObject(ctx, name, data, options)
	if minio.ToErrorResponse(err).Code == minio.PreconditionFailed {
		return fs.ErrExist
	}
	return err
}

func (s *bucketStore) putObject(ctx context.Context, name string, data []byte, options minio.PutObjectOptions) error {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	// The server checks the signed MD5, which Object Lock requires anyway, so a second digest would add nothing.
	options.DisableMultipart, options.SendContentMd5, options.DisableContentSha256 = true, true, true
	_, err := s.client.PutObject(ctx, s.bucket, s.prefix+name, bytes.NewReader(data), int64(len(data)), options)
	return err
}

func (s *bucketStore) Read(ctx context.Context, name string, offset int64, buffer []byte) (err error) {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+int64(len(buffer))-1); err != nil {
		return err
	}
	for range maxReadAttemptCount {
		body, info, _, requestError := minio.Core{Client: s.client}.GetObject(ctx, s.bucket, s.prefix+name, options)
		if code := minio.ToErrorResponse(requestError).Code; code == minio.NoSuchKey || code == minio.InvalidRange {
			return fmt.Errorf("%w: %w", ErrUnreadable, requestError)
		} else if requestError != nil {
			return requestError
		}
		_, err = io.ReadFull(body, buffer)
		if _ = body.Close(); info.Size >= 0 && info.Size < int64(len(buffer)) {
			return fmt.Errorf("%w: it has %d bytes from offset %d, expected %d", ErrUnreadable, info.Size, offset, len(buffer))
		}
		if err == nil {
			break
		}
	}
	return err
}

func (s *bucketStore) List(ctx context.Context, directory string, visit func(name string, size int64) error) error {
	options := minio.ListObjectsOptions{Prefix: s.prefix, Recursive: true, FetchOwner: new(false)}
	if directory != "" {
		options.Prefix += directory + "/"
	}
	for object := range s.client.ListObjectsIter(ctx, s.bucket, options) {
		err := object.Err
		// A key that ends with a slash stands for a directory.
		if name := strings.TrimPrefix(object.Key, s.prefix); err == nil && name != lockName && !strings.HasSuffix(object.Key, "/") {
			err = visit(name, object.Size)
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err() // The iterator ends silently with ctx.
}

func (s *bucketStore) Retain(ctx context.Context, name string, endTime time.Time) error {
	_, currentEndTime, err := s.client.GetObjectRetention(ctx, s.bucket, s.prefix+name, "")
	if err != nil && minio.ToErrorResponse(err).Code != "NoSuchObjectLockConfiguration" {
		return err
	}
	if currentEndTime != nil && !currentEndTime.Before(endTime) {
		return nil // A server refuses to shorten a retention.
	}
	return s.client.PutObjectRetention(ctx, s.bucket, s.prefix+name, minio.PutObjectRetentionOptions{Mode: new(minio.Compliance), RetainUntilDate: &endTime})
}
