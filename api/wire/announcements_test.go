package wire

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
)

func newAnnouncement(token string) api.Announcement {
	claim := api.BlockClaim{Ref: block.New([]byte("data")).Ref, Token: token}
	return api.Announcement{UploadID: "id", ParentID: 7, Path: "renders/a.mov", Blocks: []api.AnnouncedBlock{{BlockClaim: claim, Offset: 1 << 40}}}
}

func TestAnnouncementsSurviveEncodingWithoutTheirTokens(t *testing.T) {
	abandoned := api.Announcement{UploadID: "other", Path: "b"}
	actual, err := ParseAnnouncements(AppendAnnouncement(AppendAnnouncement(nil, newAnnouncement("token")), abandoned))
	require.NoError(t, err)
	require.Equal(t, []api.Announcement{newAnnouncement(""), abandoned}, actual)
}

func TestParseAnnouncementsRefusesInvalidFields(t *testing.T) {
	for name, change := range map[string]func(*api.Announcement){
		"path outside the root": func(a *api.Announcement) { a.Path = "../a" },
		"empty upload ID":       func(a *api.Announcement) { a.UploadID = "" },
		"negative offset":       func(a *api.Announcement) { a.Blocks[0].Offset = -1 },
		"empty block":           func(a *api.Announcement) { a.Blocks[0].Size = 0 },
	} {
		announcement := newAnnouncement("")
		change(&announcement)
		_, err := ParseAnnouncements(AppendAnnouncement(nil, announcement))
		require.Error(t, err, name)
	}
}

func FuzzParseAnnouncements(f *testing.F) {
	f.Add(AppendAnnouncement(nil, newAnnouncement("")))
	f.Fuzz(func(t *testing.T, data []byte) {
		announcements, err := ParseAnnouncements(data)
		var encoded []byte
		for _, announcement := range announcements {
			encoded = AppendAnnouncement(encoded, announcement)
		}
		require.True(t, err != nil || bytes.Equal(data, encoded))
	})
}
