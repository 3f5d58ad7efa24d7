package accounts

import "context"

type requesterCheckKey struct{}

// WithRequesterCheck makes a node call check before each attempt of a command of the control group under the returned context, and return its error instead.
func WithRequesterCheck(ctx context.Context, check func() error) context.Context {
	return context.WithValue(ctx, requesterCheckKey{}, check)
}

// CheckRequester returns the result of the check of WithRequesterCheck, or nil if ctx has none.
func CheckRequester(ctx context.Context) error {
	if check, isSet := ctx.Value(requesterCheckKey{}).(func() error); isSet {
		return check()
	}
	return nil
}
