package httpapi

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const mediaTypeCommit = "application/vnd.tessera.commit.v1"

func newRef(data []byte) object {
	return object{"hash": fmt.Sprintf("%x", sha256.Sum256(data)), "size": len(data)}
}

func encodeFrame(data []byte) []byte {
	hash := sha256.Sum256(data)
	return append(binary.BigEndian.AppendUint32(hash[:], uint32(len(data))), data...)
}

func newPut(path string, refs ...object) object {
	return object{"op": "put", "path": path, "blocks": refs}
}

func (d *device) commitWithFrames(prefix string, operation object, frames []byte) reply {
	encoded := encodeJSON(object{"operations": []object{operation}})
	body := slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(len(encoded))), encoded, frames)
	return d.send("POST", prefix+"/commits", body, "Content-Type", mediaTypeCommit)
}

// uploadBlock returns the block's reference with its upload token.
func (d *device) uploadBlock(prefix string, data []byte) object {
	claim := newRef(data)
	claim["token"] = d.send("POST", prefix+"/blocks", encodeFrame(data)).requireJSON(200)["tokens"].([]any)[0]
	return claim
}

func testBlockUpload(t *testing.T, owner *device) {
	_, prefix := owner.createNamespace()
	attached, uploaded := []byte("attached "), []byte("uploaded ")
	owner.commitWithFrames(prefix, newPut("one", newRef(attached)), encodeFrame(attached)).requireStatus(200)
	query := object{"blocks": []object{newRef(uploaded), newRef(attached)}}
	require.Equal(t, []any{newRef(uploaded)["hash"]}, owner.send("POST", prefix+"/blocks/missing", query).requireJSON(200)["missing"])

	claims := []object{owner.withGateway(1).uploadBlock(prefix, uploaded), newRef(attached)}
	owner.commit(prefix, newPut("two", claims...)).requireStatus(200)
	owner.send("GET", prefix+"/files/two", nil).requireContent(200, 2, []byte("uploaded attached "))
	require.Equal(t, slices.Concat(encodeFrame(uploaded), encodeFrame(attached)), owner.send("POST", prefix+"/blocks/fetch", query).body)

	var pages []any
	for _, count := range []int{512, 1} {
		pages = append(pages, owner.send("POST", prefix+"/pages", object{"blocks": slices.Repeat(claims, count)}).requireJSON(200)["page"])
	}
	owner.commit(prefix, object{"op": "put", "path": "paged", "pages": pages}).requireStatus(200)
	owner.send("GET", prefix+"/files/paged", nil).requireContent(200, 3, []byte(strings.Repeat("uploaded attached ", 513)))
	absentPages := []any{newRef(nil)["hash"]}
	problem := owner.commit(prefix, object{"op": "put", "path": "unstaged", "pages": absentPages}).requireProblem(409, "missing_blocks")
	require.Equal(t, absentPages, problem["missing_pages"])
}

func testHashIsNotCredential(t *testing.T, owner *device) {
	_, privatePrefix := owner.createNamespace()
	stored := []byte("salary list")
	foreignClaim := owner.uploadBlock(privatePrefix, stored)
	owner.commit(privatePrefix, newPut("salaries", foreignClaim)).requireStatus(200)
	owner.send("GET", privatePrefix+"/files/salaries", nil).requireStatus(200) // fills the gateway's cache

	other := owner.createUser()
	_, prefix := other.createNamespace()
	var transcripts []string
	for _, claim := range []object{newRef([]byte("never sent!")), newRef(stored), foreignClaim} {
		query := object{"blocks": []object{{"hash": claim["hash"], "size": claim["size"]}}}
		replies := []reply{
			other.commit(prefix, newPut("copy", claim)),
			other.send("POST", prefix+"/pages", object{"blocks": []object{claim}}),
			other.send("POST", prefix+"/blocks/fetch", query),
			other.send("POST", prefix+"/blocks/missing", query),
		}
		transcript := ""
		for index, status := range []int{409, 409, 404, 200} {
			replies[index].requireStatus(status)
			transcript += strings.ReplaceAll(string(replies[index].body), claim["hash"].(string), "HASH")
		}
		transcripts = append(transcripts, transcript)
	}
	require.Len(t, slices.Compact(transcripts), 1, "replies must not reveal that another namespace has the block")
	other.requireHeadSeq(prefix, 0)
}

func testInvalidBlocksChangeNothing(_ *testing.T, owner *device) {
	_, prefix := owner.createNamespace()
	data := []byte("block content")
	frame := encodeFrame(data)
	for _, invalid := range [][]byte{
		slices.Concat(frame[:len(frame)-1], []byte("X")),                      // wrong hash
		slices.Concat(frame[:35], []byte{byte(len(data) - 1)}, data),          // size too small
		slices.Concat(frame[:32], []byte{0xff, 0xff, 0xff, 0xff}, frame[36:]), // size beyond the limit
		frame[:len(frame)-1],
		frame[:20],
		encodeFrame(nil),
	} {
		owner.send("POST", prefix+"/blocks", invalid).requireProblem(400, "invalid_block")
		owner.commitWithFrames(prefix, newPut("file", newRef(data)), invalid).requireProblem(400, "invalid_block")
	}
	claim := owner.uploadBlock(prefix, data)
	claim["size"] = len(data) + 1
	owner.commit(prefix, newPut("file", claim)).requireProblem(409, "missing_blocks")
	owner.commitWithFrames(prefix, newPut("file", claim), frame).requireProblem(409, "missing_blocks")
	claim["size"] = 0
	owner.commit(prefix, newPut("file", claim)).requireProblem(400, "invalid_block")
	owner.requireHeadSeq(prefix, 0)
}

func testConflictIsFinalWithoutPins(_ *testing.T, owner *device) {
	_, prefix := owner.createNamespace()
	owner.createFile(prefix, "file", "first")
	data := []byte("uploaded only after the conflict")
	commitClaim := func(claim object) reply {
		return owner.send("POST", prefix+"/commits", object{"operations": []object{newPut("file", claim)}}, "Idempotency-Key", "save")
	}
	commitClaim(newRef(data)).requireConflict(1)
	owner.send("DELETE", prefix+"/files/file", nil, "If-Match", `"1"`).requireStatus(200)
	commitClaim(owner.uploadBlock(prefix, data)).requireConflict(1)
	owner.requireHeadSeq(prefix, 2)
}
