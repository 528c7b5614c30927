package tenant

import "context"

type reauthorizeKey struct{}

// WithReauthorization returns the context of an authorized request, for which Reauthorize calls reauthorize.
func WithReauthorization(ctx context.Context, reauthorize func(context.Context) error) context.Context {
	return context.WithValue(ctx, reauthorizeKey{}, reauthorize)
}

// Reauthorize repeats the authorization of the request of ctx, if it has one. A handler calls it after it has waited for the body
// or in a queue, since the token may have been revoked meanwhile, or the tenant's ID given to another owner.
func Reauthorize(ctx context.Context) error {
	if reauthorize, isSet := ctx.Value(reauthorizeKey{}).(func(context.Context) error); isSet {
		return reauthorize(ctx)
	}
	return nil
}
