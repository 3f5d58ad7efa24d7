package accounts

import "context"

type requesterCheckKey struct{}

// WithRequesterCheck makes the Client call check before it sends a command under the returned context, and return its error instead.
func WithRequesterCheck(ctx context.Context, check func() error) context.Context {
	return context.WithValue(ctx, requesterCheckKey{}, check)
}

func checkRequester(ctx context.Context) error {
	if check, isSet := ctx.Value(requesterCheckKey{}).(func() error); isSet {
		return check()
	}
	return nil
}
