package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/tessera-drive/tessera/internal/base/retry"
	"github.com/tessera-drive/tessera/internal/base/wait"
)

const (
	// transferTimeout bounds one object's transfer with its retries.
	transferTimeout        = 15 * time.Minute
	maxReadRetryCount      = 9
	maxIdleConnectionCount = 256
)

var readBackoff = retry.Backoff{Initial: 100 * time.Millisecond, Max: time.Second}

// SecretVariables are the environment variables that give access to a bucket.
var SecretVariables = []string{"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"}

type bucketStore struct {
	client *minio.Client
	// reader is a client that does not retry.
	reader minio.Core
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
	options := minio.Options{
		Creds: credentials.NewStaticV4(keyID, secret, readVariable("AWS_SESSION_TOKEN")), Secure: endpoint.Scheme == "https", Transport: newServiceTransport(transport),
		Region: cmp.Or(readVariable("AWS_REGION"), readVariable("AWS_DEFAULT_REGION")),
	}
	client, err := minio.New(endpoint.Host, &options)
	options.MaxRetries = 1
	reader, readerError := minio.New(endpoint.Host, &options)
	if err := cmp.Or(err, readerError); err != nil {
		return nil, fmt.Errorf("AWS_ENDPOINT_URL %q: %w", endpointText, err)
	}
	return &bucketStore{client: client, reader: minio.Core{Client: reader}, bucket: bucket, prefix: prefix, leaseInterval: defaultLeaseInterval}, nil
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

func (s *bucketStore) Read(ctx context.Context, name string, offset int64, buffer []byte) error {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	for attemptIndex := 0; ; attemptIndex++ {
		isRetryable, err := s.readOnce(ctx, name, offset, buffer)
		if !isRetryable || attemptIndex == maxReadRetryCount || wait.Sleep(ctx, readBackoff.GetDelay(attemptIndex)) != nil {
			return err
		}
	}
}

// readOnce leaves the retry of an ErrReadFailed to the caller of Read, who knows whether the object has failed before.
func (s *bucketStore) readOnce(ctx context.Context, name string, offset int64, buffer []byte) (isRetryable bool, err error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+int64(len(buffer))-1); err != nil {
		return false, err
	}
	body, info, _, err := s.reader.GetObject(ctx, s.bucket, s.prefix+name, options)
	switch refusal := minio.ToErrorResponse(err); {
	case refusal.Code == minio.NoSuchKey || refusal.Code == minio.InvalidRange:
		return false, fmt.Errorf("%w: %w", ErrUnreadable, err)
	case refusal.Code == "SlowDown" || refusal.StatusCode == http.StatusTooManyRequests:
		return true, err
	case refusal.StatusCode >= http.StatusInternalServerError:
		return false, fmt.Errorf("%w: %w", ErrReadFailed, err)
	case err != nil:
		return refusal.StatusCode < http.StatusBadRequest, err
	}
	defer body.Close()
	switch _, err = io.ReadFull(body, buffer); {
	case info.Size >= 0 && info.Size < int64(len(buffer)):
		return false, fmt.Errorf("%w: it has %d bytes from offset %d, expected %d", ErrUnreadable, info.Size, offset, len(buffer))
	case errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF): // A service can report damage in no other way once it has sent the headers.
		return false, fmt.Errorf("%w: %s", ErrReadFailed, err.Error())
	}
	return err != nil, err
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
	if isRetained, err := s.isRetained(ctx, name, endTime); isRetained || err != nil {
		return err // A server refuses to shorten a retention.
	}
	if err := s.client.PutObjectRetention(ctx, s.bucket, s.prefix+name, minio.PutObjectRetentionOptions{Mode: new(minio.Compliance), RetainUntilDate: &endTime}); err != nil {
		return err
	}
	if isRetained, err := s.isRetained(ctx, name, endTime); isRetained || err != nil {
		return err
	}
	return errors.New("the service has accepted the retention, and does not report it")
}

// isRetained reports whether the object has a retention in compliance mode until endTime. It fails for a longer one in
// governance mode, which a change of the mode would either shorten, or make irrevocable for longer than was requested.
func (s *bucketStore) isRetained(ctx context.Context, name string, endTime time.Time) (bool, error) {
	mode, currentEndTime, err := s.client.GetObjectRetention(ctx, s.bucket, s.prefix+name, "")
	switch {
	case err != nil && minio.ToErrorResponse(err).Code != "NoSuchObjectLockConfiguration":
		return false, err
	case currentEndTime == nil || currentEndTime.Before(endTime):
		return false, nil
	case mode == nil || *mode != minio.Compliance:
		return false, fmt.Errorf("it has a retention in governance mode until %s, which an administrator can bypass; "+
			"use a bucket whose default retention is absent or in compliance mode", currentEndTime.Format(time.RFC3339))
	}
	return true, nil
}
