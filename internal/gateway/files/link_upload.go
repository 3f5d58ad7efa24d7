package files

import (
	"context"
	"crypto/hmac"
	"strconv"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/storage/chain"
)

// The holder of an upload link can name only the blocks and pages for which it has a token. The tokens end before garbage
// collection with the default settings removes their objects. A later commit would succeed only if another file has the same bytes.
const (
	linkBlockTokenLifetime = 96 * time.Hour // gc.grace_period and gc.trash_period
	linkPageTokenLifetime  = 24 * time.Hour // gc.grace_period
)

// signLinkToken returns "ISSUE_TIME.MAC" for subject, which names a block or a page.
func (s *Service) signLinkToken(request Request, subject string, issueUnix int64) string {
	issueText := strconv.FormatInt(issueUnix, 36)
	return issueText + "." + s.control.Map().Secret.DeriveAccountSecret(request.Scope.UploadLink.Id, "link upload", subject, issueText)
}

func (s *Service) isLinkTokenValid(request Request, subject, token string, lifetime time.Duration) bool {
	issueText, _, _ := strings.Cut(token, ".")
	issueUnix, err := strconv.ParseInt(issueText, 36, 64)
	return err == nil && time.Since(time.Unix(issueUnix, 0)) < lifetime && hmac.Equal([]byte(token), []byte(s.signLinkToken(request, subject, issueUnix)))
}

func formatBlockSubject(ref block.Ref) string { return "block " + string(ref.AppendPacked(nil)) }

// chargeUploadLink precedes each write of blocks. It does nothing for a member's request.
func (s *Service) chargeUploadLink(ctx context.Context, request Request, blocks []chain.Block) error {
	if request.Scope.UploadLink == nil || len(blocks) == 0 {
		return nil
	}
	refs := make(block.List, len(blocks))
	for index, received := range blocks {
		refs[index] = getRef(received)
	}
	return s.shards.ChargeLinkBlocks(ctx, request.Scope, refs)
}

// UploadLinkBlocks is UploadBlocks for request.Scope.UploadLink.
func (s *Service) UploadLinkBlocks(ctx context.Context, request Request, blocks []chain.Block) ([]string, error) {
	issueUnix := time.Now().Unix()
	if _, err := s.writeBlocks(ctx, request, blocks); err != nil {
		return nil, err
	}
	tokens := make([]string, len(blocks))
	for index, written := range blocks {
		tokens[index] = s.signLinkToken(request, formatBlockSubject(getRef(written)), issueUnix)
	}
	return tokens, nil
}

// exchangeLinkTokens replaces the token of each claim with an upload token. It refuses the others without a lookup.
func (s *Service) exchangeLinkTokens(request Request, claims []api.BlockClaim) error {
	if len(claims) > block.PageLength {
		return api.NewProblem(api.CodeTooLarge, "block list has %d blocks, the limit is %d", len(claims), block.PageLength)
	}
	signer := s.control.Map().Secret.NewUploadTokenSigner(request.User)
	problem := api.NewProblem(api.CodeMissingBlocks, "some blocks have no valid token of this link; upload them and retry")
	for index, claim := range claims {
		if !s.isLinkTokenValid(request, formatBlockSubject(claim.Ref), claim.Token, linkBlockTokenLifetime) {
			problem.MissingBlocks = append(problem.MissingBlocks, claim.Hash)
		}
		claims[index].Token = signer.SignRef(claim.Ref)
	}
	if len(problem.MissingBlocks) > 0 {
		return problem
	}
	return nil
}

// StageLinkPage is StagePage for request.Scope.UploadLink. It returns "HASH.TOKEN".
func (s *Service) StageLinkPage(ctx context.Context, request Request, claims []api.BlockClaim) (string, error) {
	if err := s.exchangeLinkTokens(request, claims); err != nil {
		return "", err
	}
	issueUnix := time.Now().Unix()
	hash, err := s.StagePage(ctx, request, claims)
	if err != nil {
		return "", err
	}
	return hash.String() + "." + s.signLinkToken(request, "page "+hash.String(), issueUnix), nil
}

// CommitLinkFile commits operation with the content of claims, or of pages, which are results of StageLinkPage.
func (s *Service) CommitLinkFile(ctx context.Context, request Request, operation api.Operation, claims []api.BlockClaim, pages []string) error {
	if err := s.exchangeLinkTokens(request, claims); err != nil {
		return err
	}
	operation.Blocks = claims
	for _, page := range pages {
		var hash block.Hash
		hashText, token, _ := strings.Cut(page, ".")
		if hash.UnmarshalText([]byte(hashText)) != nil || !s.isLinkTokenValid(request, "page "+hashText, token, linkPageTokenLifetime) {
			return api.NewProblem(api.CodeMissingBlocks, "page %.64q has no valid token of this link; stage it and retry", hashText)
		}
		operation.Pages = append(operation.Pages, hash)
	}
	_, err := s.Commit(ctx, request, api.CommitRequest{Operations: []api.Operation{operation}, KeepLogs: true}, nil)
	return err
}
