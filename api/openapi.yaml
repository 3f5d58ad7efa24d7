openapi: 3.0.3
info:
  title: Tessera Drive
  version: "1"
  license: {name: Apache-2.0}
  description: |
    A 4xx status means that the attempt changed nothing. After a 5xx status or a lost connection the
    outcome is unknown, and a retry with the same `Idempotency-Key` returns the original result.
    A gateway copies the request header `Tessera-Request-Id` to its response. A response with another
    value is a proxy's or a cached one, and its outcome is unknown whatever its status.
    Readers ignore unknown fields and unknown values of `op`. Limits are in docs/contributors/http-api.md.
    A request with an unknown or repeated field or query parameter gets 400.
servers:
  - url: https://127.0.0.1:7400
security:
  - deviceToken: []
  - session: []
paths:
  /v1/me:
    get:
      operationId: getIdentity
      tags: [Accounts]
      summary: Describe the caller
      description: "Answered from the gateway's cache, so it also serves as a liveness probe. A gateway that has been isolated for 4 s answers 503."
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/Identity"}}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/namespaces:
    get:
      operationId: listNamespaces
      tags: [Namespaces]
      summary: List the caller's namespaces
      parameters:
        - name: partial
          in: query
          description: Answer without the shards that have no quorum, instead of with 503.
          schema: {type: boolean}
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/NamespaceList"}}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "default": {$ref: "#/components/responses/Failure"}
    post:
      operationId: createNamespace
      tags: [Namespaces]
      summary: Create a namespace
      description: The caller becomes its owner.
      parameters:
        - $ref: "#/components/parameters/idempotency_key"
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/CreateNamespaceRequest"}}
      responses:
        "201":
          description: Created
          content:
            application/json: {schema: {$ref: "#/components/schemas/Namespace"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "422": {$ref: "#/components/responses/KeyReused"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/namespaces/{namespace}:
    parameters:
      - $ref: "#/components/parameters/namespace"
    get:
      operationId: getNamespace
      tags: [Namespaces]
      summary: Describe a namespace
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/Namespace"}}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "404": {$ref: "#/components/responses/NotFound"}
        "default": {$ref: "#/components/responses/Failure"}
    patch:
      operationId: updateNamespace
      tags: [Namespaces]
      summary: Rename, archive or unarchive a namespace, or set its quota
      description: >-
        Owners and administrators; `quota_bytes` requires an administrator. A home namespace cannot be renamed. The first
        quota of a namespace waits for a count of its blocks, which a repeated request continues.
      parameters:
        - $ref: "#/components/parameters/idempotency_key"
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/UpdateNamespaceRequest"}}
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/NamespaceSummary"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/namespaces/{namespace}/summary:
    parameters:
      - $ref: "#/components/parameters/namespace"
    get:
      operationId: getNamespaceSummary
      tags: [Namespaces]
      summary: Describe a namespace to a member or an administrator
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/NamespaceSummary"}}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "404": {$ref: "#/components/responses/NotFound"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/namespaces/{namespace}/usage:
    parameters:
      - $ref: "#/components/parameters/namespace"
    get:
      operationId: measureUsage
      tags: [Namespaces]
      summary: Measure the distinct blocks of a namespace
      description: Members and administrators. It takes time in proportion to the number of revisions.
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/Usage"}}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "404": {$ref: "#/components/responses/NotFound"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/cluster/namespaces:
    get:
      operationId: listAllNamespaces
      tags: [Namespaces]
      summary: List the namespaces of all users, by ID
      description: Administrators only.
      parameters:
        - {name: query, in: query, description: "A part of the name, in any case, or the ID.", schema: {type: string}}
        - {name: member, in: query, description: A user who has a role in the namespace as a member or through a group., schema: {type: string}}
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/page_token"
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/NamespaceSummaryPage"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/namespaces/{namespace}/members:
    parameters:
      - $ref: "#/components/parameters/namespace"
    get:
      operationId: listMembers
      tags: [Namespaces]
      summary: List members
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/MemberList"}}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "404": {$ref: "#/components/responses/NotFound"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/namespaces/{namespace}/members/{user}:
    parameters:
      - $ref: "#/components/parameters/namespace"
      - $ref: "#/components/parameters/user"
    put:
      operationId: setMember
      tags: [Namespaces]
      summary: Add a member or change a role
      description: Owners only. The last owner cannot be demoted.
      parameters:
        - $ref: "#/components/parameters/idempotency_key"
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/SetMemberRequest"}}
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/Member"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/InvalidState"}
        "default": {$ref: "#/components/responses/Failure"}
    delete:
      operationId: removeMember
      tags: [Namespaces]
      summary: Remove a member
      description: >-
        Owners remove anyone but the last owner, and other members remove themselves. The member's watch streams
        end. Access through a group remains.
      parameters:
        - $ref: "#/components/parameters/idempotency_key"
      responses:
        "204":
          description: No content
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/InvalidState"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/namespaces/{namespace}/groups/{group}:
    parameters:
      - $ref: "#/components/parameters/namespace"
      - $ref: "#/components/parameters/group_id"
    put:
      operationId: setGroupMember
      tags: [Namespaces]
      summary: Add a group as a member, or change its role or expiry
      description: "Owners only. A user has the highest of their own role and those of their groups."
      parameters:
        - $ref: "#/components/parameters/idempotency_key"
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/SetMemberRequest"}}
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/GroupMember"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/InvalidState"}
        "default": {$ref: "#/components/responses/Failure"}
    delete:
      operationId: removeGroupMember
      tags: [Namespaces]
      summary: End the membership of a group
      description: "Owners only."
      parameters:
        - $ref: "#/components/parameters/idempotency_key"
      responses:
        "204":
          description: No content
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/namespaces/{namespace}/files/{path}:
    parameters:
      - $ref: "#/components/parameters/namespace"
      - $ref: "#/components/parameters/path"
    get:
      operationId: getFile
      tags: [Files]
      summary: Download a file
      description: >-
        With `revision`, the file that was at the path as of that seq, even if it has since been moved or
        deleted. HEAD is also supported. A failure after the first byte aborts the connection.
      parameters:
        - $ref: "#/components/parameters/revision"
        - $ref: "#/components/parameters/preview"
        - $ref: "#/components/parameters/range"
        - $ref: "#/components/parameters/if_range"
        - $ref: "#/components/parameters/if_match"
        - $ref: "#/components/parameters/if_none_match"
      responses:
        "200":
          description: OK
          headers: {ETag: {$ref: "#/components/headers/ETag"}}
          content:
            application/octet-stream: {schema: {type: string, format: binary}}
        "206":
          description: The selected range
          headers: {ETag: {$ref: "#/components/headers/ETag"}}
          content:
            application/octet-stream: {schema: {type: string, format: binary}}
        "304":
          description: Not modified
          headers: {ETag: {$ref: "#/components/headers/ETag"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/InvalidState"}
        "410": {$ref: "#/components/responses/Purged"}
        "412": {$ref: "#/components/responses/Conflict"}
        "416": {$ref: "#/components/responses/RangeNotSatisfiable"}
        "default": {$ref: "#/components/responses/Failure"}
    put:
      operationId: putFile
      tags: [Files]
      summary: Create or replace a file
      description: >-
        Requires `If-None-Match: *` or `If-Match: "REVISION"`. The body is streamed. The file and its new parent
        directories take one seq, even if the bytes are unchanged.
      parameters:
        - $ref: "#/components/parameters/idempotency_key"
        - $ref: "#/components/parameters/history_id_header"
        - $ref: "#/components/parameters/if_match"
        - $ref: "#/components/parameters/if_none_match"
        - $ref: "#/components/parameters/conflict_of"
        - {name: parent_id, in: query, description: Makes the path relative to this directory., schema: {$ref: "#/components/schemas/FileID"}}
        - {name: file_id, in: query, description: Replaces this file wherever it is. The path is ignored., schema: {$ref: "#/components/schemas/FileID"}}
      requestBody:
        content:
          application/octet-stream: {schema: {type: string, format: binary}}
      responses:
        "200":
          description: OK
          headers: {ETag: {$ref: "#/components/headers/ETag"}}
          content:
            application/json: {schema: {$ref: "#/components/schemas/FileResult"}}
        "201":
          description: Created
          headers: {ETag: {$ref: "#/components/headers/ETag"}}
          content:
            application/json: {schema: {$ref: "#/components/schemas/FileResult"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/InvalidState"}
        "412": {$ref: "#/components/responses/Conflict"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/KeyReused"}
        "423": {$ref: "#/components/responses/Locked"}
        "428": {$ref: "#/components/responses/PreconditionRequired"}
        "507": {$ref: "#/components/responses/StorageFull"}
        "default": {$ref: "#/components/responses/Failure"}
    delete:
      operationId: deleteFile
      tags: [Files]
      summary: Delete a file or directory
      description: >-
        Requires `If-Match`. For a directory it names a seq after which nothing beneath it has changed. Earlier
        revisions stay readable.
      parameters:
        - $ref: "#/components/parameters/idempotency_key"
        - $ref: "#/components/parameters/history_id_header"
        - $ref: "#/components/parameters/if_match"
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/FileResult"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/InvalidState"}
        "412": {$ref: "#/components/responses/Conflict"}
        "422": {$ref: "#/components/responses/KeyReused"}
        "423": {$ref: "#/components/responses/Locked"}
        "428": {$ref: "#/components/responses/PreconditionRequired"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/namespaces/{namespace}/commits:
    parameters:
      - $ref: "#/components/parameters/namespace"
    post:
      operationId: createCommit
      tags: [Files]
      summary: Apply operations atomically
      description: >-
        A body of type `application/vnd.tessera.commit.v1` is a big-endian 32-bit length, a CommitRequest as
        JSON of that length, and then block frames, so a small save is one request. Each referenced block needs
        its frame, its upload token, or an existing reference in the namespace.
      parameters:
        - $ref: "#/components/parameters/idempotency_key"
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/CommitRequest"}}
          application/vnd.tessera.commit.v1: {schema: {type: string, format: binary}}
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/CommitResult"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/InvalidState"}
        "410": {$ref: "#/components/responses/Purged"}
        "412": {$ref: "#/components/responses/Conflict"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/KeyReused"}
        "423": {$ref: "#/components/responses/Locked"}
        "507": {$ref: "#/components/responses/StorageFull"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/namespaces/{namespace}/purge:
    parameters:
      - $ref: "#/components/parameters/namespace"
    get:
      operationId: resolvePurgeTarget
      tags: [Files]
      summary: Find the file that a purge would erase
      description: "It has the conditions and refusals of the purge, and changes nothing. It needs cluster version 5."
      parameters:
        - $ref: "#/components/parameters/path_query"
        - {name: file_id, in: query, description: "A file, in place of `path`.", schema: {$ref: "#/components/schemas/FileID"}}
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/PurgeTarget"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "default": {$ref: "#/components/responses/Failure"}
    post:
      operationId: purgeFile
      tags: [Files]
      summary: Erase every revision of a file
      description: "Irreversible. Administrators only, and only while the setting `purge.enabled` is true. From cluster version 4 on, purging a purged file succeeds and changes nothing."
      parameters:
        - $ref: "#/components/parameters/idempotency_key"
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/PurgeRequest"}}
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/FileResult"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/namespaces/{namespace}/superseded:
    parameters:
      - $ref: "#/components/parameters/namespace"
    get:
      operationId: listSuperseded
      tags: [Files]
      summary: List the superseded versions that a purge would erase
      description: >-
        Administrators only. Each entry has the last path of its file, and no content. A page may be empty and still have a
        `next_page_token`.
      parameters:
        - $ref: "#/components/parameters/path_query"
        - {name: file_id, in: query, description: "A file or directory, in place of `path`.", schema: {$ref: "#/components/schemas/FileID"}}
        - {name: before, in: query, required: true, description: The latest time at which a listed version was superseded., schema: {type: string, format: date-time}}
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/page_token"
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/Listing"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/namespaces/{namespace}/superseded/purge:
    parameters:
      - $ref: "#/components/parameters/namespace"
    post:
      operationId: purgeSuperseded
      tags: [Files]
      summary: Erase the content of superseded versions
      description: >-
        Irreversible. Administrators only, and only while the setting `purge.enabled` is true. It skips each version that
        the list of superseded versions would not have now.
      parameters:
        - $ref: "#/components/parameters/idempotency_key"
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/PurgeSupersededRequest"}}
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/PurgeSupersededResult"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/namespaces/{namespace}/blocks:
    parameters:
      - $ref: "#/components/parameters/namespace"
    post:
      operationId: uploadBlocks
      tags: [Blocks]
      summary: Upload blocks
      description: >-
        The body is a sequence of block frames: the block's SHA-256 (32 bytes), its size (big-endian, 4 bytes)
        and its bytes. Blocks that no page or commit references within `gc.grace_period` may be collected.
      requestBody:
        required: true
        content:
          application/vnd.tessera.blocks.v1: {schema: {type: string, format: binary}}
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/UploadResult"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "507": {$ref: "#/components/responses/StorageFull"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/namespaces/{namespace}/blocks/missing:
    parameters:
      - $ref: "#/components/parameters/namespace"
    post:
      operationId: findMissingBlocks
      tags: [Blocks]
      summary: Find the blocks that need an upload
      parameters:
        - name: verify
          in: query
          description: Also reads the copies of the referenced blocks, which may have 32 MiB in total, and replaces the corrupt ones. It requires cluster version 5.
          schema: {type: boolean}
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/BlockQuery"}}
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/MissingBlocks"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "404": {$ref: "#/components/responses/NotFound"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/losses:
    get:
      operationId: getLossStatus
      tags: [Blocks]
      summary: Learn whether the cluster has lost blocks
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/LossStatus"}}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/namespaces/{namespace}/lost-ranges:
    parameters:
      - $ref: "#/components/parameters/namespace"
    get:
      operationId: listLostRanges
      tags: [Blocks]
      summary: List the lost blocks of the current files
      description: Uploading the bytes of a range restores its block. Pass the fields of `next` to get the following page.
      parameters:
        - {name: file_id, in: query, schema: {type: string}}
        - {name: offset, in: query, schema: {type: integer, format: int64}}
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/LostRanges"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "404": {$ref: "#/components/responses/NotFound"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/namespaces/{namespace}/blocks/fetch:
    parameters:
      - $ref: "#/components/parameters/namespace"
    post:
      operationId: fetchBlocks
      tags: [Blocks]
      summary: Download blocks
      description: Returns block frames in request order. The namespace must reference every block.
      parameters:
        - name: Tessera-Verifies-Hashes
          in: header
          description: With `true`, the gateway may verify a block's checksums in place of its SHA-256. After a block fails at the client, repeat the request without it.
          schema: {type: boolean}
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/BlockQuery"}}
      responses:
        "200":
          description: OK
          content:
            application/vnd.tessera.blocks.v1: {schema: {type: string, format: binary}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "404": {$ref: "#/components/responses/NotFound"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/namespaces/{namespace}/blocks/grant:
    parameters:
      - $ref: "#/components/parameters/namespace"
    post:
      operationId: grantBlocks
      tags: [Blocks]
      summary: Get a grant for an office cache
      description: >-
        Returns a grant that an office cache honours for 2 seconds, and the keys of its blocks. The namespace must reference
        every block, unless `fill` is set. It needs a bearer token and cluster version 4.
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/CacheGrantRequest"}}
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/CacheGrant"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/namespaces/{namespace}/blocks/encrypted:
    parameters:
      - $ref: "#/components/parameters/namespace"
    post:
      operationId: fetchEncryptedBlocks
      tags: [Blocks]
      summary: Download blocks for an office cache
      description: >-
        Returns the selected blocks of a read grant, encrypted and concatenated. The request is authorized like a download
        of the device to which the grant was issued.
      security:
        - cacheGrant: []
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/EncryptedBlockQuery"}}
      responses:
        "200":
          description: OK
          content:
            application/vnd.tessera.encrypted-blocks.v1: {schema: {type: string, format: binary}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/cache/verifier:
    get:
      operationId: getCacheVerifier
      tags: [Blocks]
      summary: Get the public key and the time with which an office cache checks grants
      security: []
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/CacheVerifier"}}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/namespaces/{namespace}/pages:
    parameters:
      - $ref: "#/components/parameters/namespace"
    post:
      operationId: stagePage
      tags: [Blocks]
      summary: Stage part of a long block list
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/StagePageRequest"}}
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/StagePageResult"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/InvalidState"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/namespaces/{namespace}/announcements:
    parameters:
      - $ref: "#/components/parameters/namespace"
    post:
      operationId: announceBlocks
      tags: [Blocks]
      summary: Announce uploaded blocks of a file that is not yet committed
      description: >-
        Stages the blocks as a page, and tells the devices that sync the namespace, so that they can prefetch them.
        Every block needs the caller's upload token. It needs cluster version 4.
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/Announcement"}}
      responses:
        "204": {description: No content}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/InvalidState"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/namespaces/{namespace}/block-list:
    parameters:
      - $ref: "#/components/parameters/namespace"
    get:
      operationId: readBlockList
      tags: [Blocks]
      summary: Read a revision's block list
      description: "Returns at most 1,024 references."
      parameters:
        - $ref: "#/components/parameters/path_query"
        - $ref: "#/components/parameters/file_id"
        - $ref: "#/components/parameters/revision"
        - $ref: "#/components/parameters/offset"
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/BlockListPage"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/InvalidState"}
        "410": {$ref: "#/components/responses/Purged"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/namespaces/{namespace}/range:
    parameters:
      - $ref: "#/components/parameters/namespace"
    get:
      operationId: readRange
      tags: [Blocks]
      summary: Read a byte range of a revision
      description: "The gateway verifies the blocks of the range, so a random read needs neither the block list nor a whole block."
      parameters:
        - $ref: "#/components/parameters/file_id"
        - $ref: "#/components/parameters/revision"
        - {name: content_id, in: query, required: true, description: "The revision's content ID. Another gives 404.", schema: {type: string}}
        - {name: start, in: query, description: Offset of the first byte., schema: {type: integer, format: int64, minimum: 0}}
        - {name: end, in: query, required: true, description: "Offset after the last byte, at most the file's size.", schema: {type: integer, format: int64, minimum: 1}}
      responses:
        "200":
          description: The bytes
          content:
            application/octet-stream: {schema: {type: string, format: binary}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/InvalidState"}
        "410": {$ref: "#/components/responses/Purged"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/namespaces/{namespace}/stat:
    parameters:
      - $ref: "#/components/parameters/namespace"
    get:
      operationId: statFile
      tags: [Listings]
      summary: Describe an entry
      parameters:
        - $ref: "#/components/parameters/path_query"
        - $ref: "#/components/parameters/file_id"
        - $ref: "#/components/parameters/revision"
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/FileInfo"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/InvalidState"}
        "410": {$ref: "#/components/responses/Purged"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/namespaces/{namespace}/children:
    parameters:
      - $ref: "#/components/parameters/namespace"
    get:
      operationId: listChildren
      tags: [Listings]
      summary: List one directory by name
      parameters:
        - $ref: "#/components/parameters/path_query"
        - $ref: "#/components/parameters/file_id"
        - $ref: "#/components/parameters/seq"
        - $ref: "#/components/parameters/page_token"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: "JSON or, if `Accept` selects it, a Listing of wire/wire.proto"
          content:
            application/json: {schema: {$ref: "#/components/schemas/Listing"}}
            application/vnd.tessera.listing.v1: {schema: {type: string, format: binary}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/InvalidState"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/namespaces/{namespace}/tree:
    parameters:
      - $ref: "#/components/parameters/namespace"
    get:
      operationId: listTree
      tags: [Listings]
      summary: "List every entry, parents first"
      description: "The order is depth first. `path` or `file_id` selects the entries beneath one directory. A new device reads all pages and then watches from the listing's `seq`."
      parameters:
        - $ref: "#/components/parameters/path_query"
        - $ref: "#/components/parameters/file_id"
        - $ref: "#/components/parameters/seq"
        - $ref: "#/components/parameters/page_token"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: "JSON or, if `Accept` selects it, a Listing of wire/wire.proto"
          content:
            application/json: {schema: {$ref: "#/components/schemas/Listing"}}
            application/vnd.tessera.listing.v1: {schema: {type: string, format: binary}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/InvalidState"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/namespaces/{namespace}/archive:
    parameters:
      - $ref: "#/components/parameters/namespace"
    get:
      operationId: getArchive
      tags: [Files]
      summary: Download a directory as a ZIP64 archive
      description: "The entries are stored without compression, as of one `seq`, with paths relative to the directory. Without `path` or `file_id` it is the root."
      parameters:
        - $ref: "#/components/parameters/path_query"
        - $ref: "#/components/parameters/file_id"
        - $ref: "#/components/parameters/seq"
        - name: children
          in: query
          description: "Limits the archive to the direct children with these file IDs, and their descendants: at most 4,096 ascending IDs or ranges, such as `4-9,12`. An ID of no child is ignored."
          schema: {type: string}
      responses:
        "200":
          description: "The archive. A body that is shorter than `Content-Length` is incomplete."
          content:
            application/zip: {schema: {type: string, format: binary}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "404": {$ref: "#/components/responses/NotFound"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/namespaces/{namespace}/thumbnail:
    parameters:
      - $ref: "#/components/parameters/namespace"
    get:
      operationId: getThumbnail
      tags: [Files]
      summary: Get a small, upright version of an image
      description: >-
        The source is a JPEG, PNG, GIF, WebP, BMP or TIFF file of at most 64 MiB, whatever its name. Any other or a malformed
        file gives 400, and one with too many bytes or pixels 413. A client may cache the response, and must revalidate it.
      parameters:
        - $ref: "#/components/parameters/path_query"
        - $ref: "#/components/parameters/file_id"
        - $ref: "#/components/parameters/revision"
        - name: size
          in: query
          description: The length of the longer edge in pixels, rounded up to 128, 256, 512 or 1024. A smaller image keeps its size.
          schema: {type: integer, minimum: 0, maximum: 1024, default: 256}
        - $ref: "#/components/parameters/if_none_match"
      responses:
        "200":
          description: A PNG if the image has transparency, and otherwise a JPEG.
          headers: {ETag: {schema: {type: string}}}
          content:
            image/jpeg: {schema: {type: string, format: binary}}
            image/png: {schema: {type: string, format: binary}}
        "304":
          description: Not modified
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "404": {$ref: "#/components/responses/NotFound"}
        "410": {$ref: "#/components/responses/Purged"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/search:
    get:
      operationId: searchNames
      tags: [Listings]
      summary: Find current entries by name
      description: >-
        An entry matches if its name contains every word of `query`. Case, accents, character width and the Unicode
        normalization form are ignored. A page has at most 1,000 matches, and may be short or empty; the search is complete only when `next_page_token`
        is absent. An entry that matches from the first page to the last is in exactly one of them.
      parameters:
        - name: query
          in: query
          required: true
          description: "Words, separated by white space or `*`. At most 1,024 bytes, without `/`."
          schema: {type: string}
        - name: namespace
          in: query
          description: The ID of the only namespace to search. The default is every namespace that the caller can read.
          schema: {type: string}
        - $ref: "#/components/parameters/page_token"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/SearchPage"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/InvalidState"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/namespaces/{namespace}/deleted:
    parameters:
      - $ref: "#/components/parameters/namespace"
    get:
      operationId: listDeleted
      tags: [Listings]
      summary: "List deleted entries, newest first"
      parameters:
        - name: restorable
          in: query
          description: Gives each entry the path to which it would return, and omits a directory whose entries have all returned to another directory.
          schema: {type: boolean}
        - $ref: "#/components/parameters/page_token"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/Listing"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "404": {$ref: "#/components/responses/NotFound"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/namespaces/{namespace}/undeletion:
    parameters:
      - $ref: "#/components/parameters/namespace"
    get:
      operationId: planUndeletion
      tags: [Listings]
      summary: List the operations that return a deleted entry with its descendants
      description: >-
        `seq` is the revision of the deletion minus 1. With `path` the entry returns to that path, and with `file_id`
        to its former parent if that exists. A directory at the destination receives the entries that are still
        deleted. Any other entry there is a conflict. Read all pages, and then commit the operations in order.
      parameters:
        - $ref: "#/components/parameters/path_query"
        - $ref: "#/components/parameters/file_id"
        - $ref: "#/components/parameters/seq"
        - $ref: "#/components/parameters/page_token"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/UndeletionPage"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "404": {$ref: "#/components/responses/NotFound"}
        "412": {$ref: "#/components/responses/Conflict"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/namespaces/{namespace}/history:
    parameters:
      - $ref: "#/components/parameters/namespace"
    get:
      operationId: listHistory
      tags: [Listings]
      summary: "List an entry's revisions, newest first"
      parameters:
        - $ref: "#/components/parameters/path_query"
        - $ref: "#/components/parameters/file_id"
        - $ref: "#/components/parameters/page_token"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/Listing"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "404": {$ref: "#/components/responses/NotFound"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/namespaces/{namespace}/conflicts:
    parameters:
      - $ref: "#/components/parameters/namespace"
    get:
      operationId: listConflicts
      tags: [Listings]
      summary: List unresolved conflicts
      description: "Without `limit`, a page has up to 10,000 conflicts."
      parameters:
        - name: include
          in: query
          description: With `superseded`, the supersession marks follow the conflict copies.
          schema: {type: string, enum: [superseded]}
        - $ref: "#/components/parameters/page_token"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/ConflictList"}}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "404": {$ref: "#/components/responses/NotFound"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/namespaces/{namespace}/resolution-plans:
    parameters:
      - $ref: "#/components/parameters/namespace"
    post:
      operationId: planResolution
      tags: [Listings]
      summary: Plan the commit that ends supersession marks
      description: >-
        Changes nothing. A package, or a database with its logs, is kept as a whole. Gives `too_large` if one commit
        cannot hold the operations, and `already_exists` if another entry has the path of a deleted document.
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/ResolutionRequest"}}
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/ResolutionPlan"}}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/InvalidState"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/namespaces/{namespace}/seq:
    parameters:
      - $ref: "#/components/parameters/namespace"
    get:
      operationId: findSeq
      tags: [Journal]
      summary: Find the seq at a time
      parameters:
        - $ref: "#/components/parameters/time"
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/SeqResult"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "404": {$ref: "#/components/responses/NotFound"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/namespaces/{namespace}/journal:
    parameters:
      - $ref: "#/components/parameters/namespace"
    get:
      operationId: readJournal
      tags: [Journal]
      summary: Read journal entries
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/history_id"
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/JournalPage"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/InvalidState"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/watch:
    get:
      operationId: watchNamespaces
      tags: [Journal]
      summary: Stream journal entries
      description: >-
        Server-sent events: `entries` with a WatchEvent, `heartbeat` at least every second, and a final `error`
        with a Problem if the server ends the stream. Each namespace's entries arrive in order without gaps.
        After the stream ends or is silent for 1.5 seconds, reconnect to another gateway with the last received
        seqs. With `Accept: application/vnd.tessera.watch.v1` the stream is a sequence of frames with big-endian
        integers: a 32-bit length of 0 for a heartbeat, or the 32-bit length of what follows, a 64-bit namespace
        ID, a 64-bit seq and a JournalEntry of wire/wire.proto.
      parameters:
        - $ref: "#/components/parameters/cursor"
        - name: Last-Event-ID
          in: header
          description: "The `id` of the last event from the same URL, after which the stream resumes. It gives 400 with more than 64 cursors."
          schema: {type: string}
      responses:
        "200":
          description: OK
          content:
            text/event-stream: {schema: {type: string}}
            application/vnd.tessera.watch.v1: {schema: {type: string, format: binary}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/InvalidState"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/channel:
    get:
      operationId: openChannel
      tags: [Journal]
      summary: Open a device channel
      description: >-
        Upgrades to a WebSocket with the subprotocol `tessera.channel.v1`, which carries a device's small requests
        and its subscriptions. The Go SDK uses it. docs/contributors/channel.md describes the frames.
      responses:
        "101": {description: Switching Protocols}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/namespaces/{namespace}/forks:
    parameters:
      - $ref: "#/components/parameters/namespace"
    get:
      operationId: listForks
      tags: [Journal]
      summary: List the former histories
      description: After `history_mismatch`, this gives the seq up to which a cursor of a former history is still valid.
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/ForkList"}}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "404": {$ref: "#/components/responses/NotFound"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/namespaces/{namespace}/locks:
    parameters:
      - $ref: "#/components/parameters/namespace"
    get:
      operationId: listLocks
      tags: [Locks]
      summary: List locks
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/LockList"}}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "404": {$ref: "#/components/responses/NotFound"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/namespaces/{namespace}/locks/{path}:
    parameters:
      - $ref: "#/components/parameters/namespace"
      - $ref: "#/components/parameters/path"
    put:
      operationId: acquireLock
      tags: [Locks]
      summary: Lock a file
      parameters:
        - $ref: "#/components/parameters/idempotency_key"
        - {name: file_id, in: query, description: The file at the path must have this ID., schema: {$ref: "#/components/schemas/FileID"}}
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/Lock"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "423": {$ref: "#/components/responses/Locked"}
        "default": {$ref: "#/components/responses/Failure"}
    delete:
      operationId: releaseLock
      tags: [Locks]
      summary: Unlock a file
      description: "With `force`, an owner breaks another user's lock, which the journal and the audit log record."
      parameters:
        - $ref: "#/components/parameters/idempotency_key"
        - {name: file_id, in: query, description: The file at the path must have this ID., schema: {$ref: "#/components/schemas/FileID"}}
        - $ref: "#/components/parameters/force"
        - {name: holder, in: query, description: The lock must belong to this user., schema: {type: string}}
        - {name: time, in: query, description: The lock must have this time., schema: {type: string, format: date-time}}
      responses:
        "204":
          description: No content
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "423": {$ref: "#/components/responses/Locked"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/users:
    get:
      operationId: listUsers
      tags: [Accounts]
      summary: List users by name
      description: Administrators only.
      parameters:
        - {name: query, in: query, description: "A part of the name, in any case.", schema: {type: string}}
        - $ref: "#/components/parameters/after_name"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/UserList"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "default": {$ref: "#/components/responses/Failure"}
    post:
      operationId: createUser
      tags: [Accounts]
      summary: Create a user
      description: Administrators only.
      parameters:
        - $ref: "#/components/parameters/idempotency_key"
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/CreateUserRequest"}}
      responses:
        "201":
          description: Created
          content:
            application/json: {schema: {$ref: "#/components/schemas/User"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "409": {$ref: "#/components/responses/InvalidState"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/users/{user}:
    parameters:
      - $ref: "#/components/parameters/user"
    patch:
      operationId: updateUser
      tags: [Accounts]
      summary: "Disable, enable, promote or demote a user"
      description: "Administrators only. Enabling a user restores devices, but no browser session, invitation or share link."
      parameters:
        - $ref: "#/components/parameters/idempotency_key"
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/UpdateUserRequest"}}
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/User"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/InvalidState"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/users/{user}/devices:
    parameters:
      - $ref: "#/components/parameters/user"
    get:
      operationId: listDevices
      tags: [Accounts]
      summary: List a user's devices
      description: For that user and administrators.
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/DeviceList"}}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "default": {$ref: "#/components/responses/Failure"}
    post:
      operationId: createDevice
      tags: [Accounts]
      summary: Create a device and its token
      description: For that user and administrators.
      parameters:
        - $ref: "#/components/parameters/idempotency_key"
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/CreateDeviceRequest"}}
      responses:
        "201":
          description: Created
          content:
            application/json: {schema: {$ref: "#/components/schemas/Device"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/users/{user}/devices/{device}:
    parameters:
      - $ref: "#/components/parameters/user"
      - $ref: "#/components/parameters/device"
    delete:
      operationId: revokeDevice
      tags: [Accounts]
      summary: Revoke a device
      description: >-
        For that user and administrators. The device's watch streams end. Unless the device revokes itself, this also
        revokes the share links and the same user's devices that it created or invited, directly or through others,
        except the caller and what that created. 409 means that no administrator would keep a device, and changes nothing.
        503 can mean that the revocation is stored but not confirmed; see docs/operators/guarantees.md.
      responses:
        "204":
          description: No content
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/InvalidState"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/groups:
    get:
      operationId: listGroups
      tags: [Accounts]
      summary: List groups by name
      description: "For every user."
      parameters:
        - {name: name, in: query, description: "Only the group with this name, in any case.", schema: {type: string}}
        - {name: query, in: query, description: "Only names that contain this text, in any case.", schema: {type: string}}
        - {name: member, in: query, description: Only the groups of this user., schema: {type: string}}
        - $ref: "#/components/parameters/after_name"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/GroupList"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "default": {$ref: "#/components/responses/Failure"}
    post:
      operationId: createGroup
      tags: [Accounts]
      summary: Create an empty group
      description: "Administrators only. Needs cluster version 4."
      parameters:
        - $ref: "#/components/parameters/idempotency_key"
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/GroupRequest"}}
      responses:
        "201":
          description: Created
          content:
            application/json: {schema: {$ref: "#/components/schemas/UserGroup"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "409": {$ref: "#/components/responses/InvalidState"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/groups/{group}:
    parameters:
      - $ref: "#/components/parameters/group_id"
    get:
      operationId: getGroup
      tags: [Accounts]
      summary: Describe a group
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/UserGroup"}}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "default": {$ref: "#/components/responses/Failure"}
    patch:
      operationId: renameGroup
      tags: [Accounts]
      summary: Rename a group
      description: "Administrators only."
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/GroupRequest"}}
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/UserGroup"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/InvalidState"}
        "default": {$ref: "#/components/responses/Failure"}
    delete:
      operationId: deleteGroup
      tags: [Accounts]
      summary: Delete a group
      description: "Administrators only. All access through it ends within 5 seconds. After 503, repeat the request."
      responses:
        "204":
          description: No content
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/groups/{group}/members:
    parameters:
      - $ref: "#/components/parameters/group_id"
    get:
      operationId: listGroupUsers
      tags: [Accounts]
      summary: List the users of a group by name
      description: "For every user."
      parameters:
        - {name: query, in: query, description: "Only names that contain this text, in any case.", schema: {type: string}}
        - $ref: "#/components/parameters/after_name"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/GroupUserList"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "default": {$ref: "#/components/responses/Failure"}
    post:
      operationId: addGroupUsers
      tags: [Accounts]
      summary: Add users to a group
      description: "Administrators only. Members stay as they are. An unknown user gives 404 and changes nothing. After 503, some may have been added."
      parameters:
        - $ref: "#/components/parameters/idempotency_key"
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/GroupUsersRequest"}}
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/UserGroup"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/InvalidState"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/groups/{group}/members/remove:
    parameters:
      - $ref: "#/components/parameters/group_id"
    post:
      operationId: removeGroupUsers
      tags: [Accounts]
      summary: Remove users from a group
      description: "Administrators only. Their access through it ends within 5 seconds. An unknown user gives 404 and changes nothing. After 503, repeat the request."
      parameters:
        - $ref: "#/components/parameters/idempotency_key"
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/GroupUsersRequest"}}
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/UserGroup"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/users/{user}/invitations:
    parameters:
      - $ref: "#/components/parameters/user"
    post:
      operationId: createInvitation
      tags: [Sign-in]
      summary: Create a one-time invitation
      description: "For the user or an administrator. It replaces the user's previous invitation. Its link is `GATEWAY/#/invitation/USER/CODE`."
      parameters:
        - $ref: "#/components/parameters/idempotency_key"
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/CreateInvitationRequest"}}
      responses:
        "201":
          description: Created
          content:
            application/json: {schema: {$ref: "#/components/schemas/Invitation"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/InvalidState"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/sign-in:
    get:
      operationId: getSignInMethods
      tags: [Sign-in]
      summary: List the sign-in methods
      security: []
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/SignInMethods"}}
        "default": {$ref: "#/components/responses/Failure"}
    post:
      operationId: redeemInvitation
      tags: [Sign-in]
      summary: Exchange an invitation for a device token
      security: []
      parameters:
        - $ref: "#/components/parameters/idempotency_key"
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/SignInRequest"}}
      responses:
        "201":
          description: Created
          content:
            application/json: {schema: {$ref: "#/components/schemas/Device"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "409": {$ref: "#/components/responses/InvalidState"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/session:
    post:
      operationId: createSession
      tags: [Sign-in]
      summary: Exchange an invitation for a session cookie
      security: []
      parameters:
        - $ref: "#/components/parameters/idempotency_key"
        - {name: Tessera-Session, in: header, required: true, description: Any value., schema: {type: string}}
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/SignInRequest"}}
      responses:
        "201":
          description: Created
          content:
            application/json: {schema: {$ref: "#/components/schemas/Device"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "409": {$ref: "#/components/responses/InvalidState"}
        "default": {$ref: "#/components/responses/Failure"}
    delete:
      operationId: deleteSession
      tags: [Sign-in]
      summary: Revoke the caller's device and delete the session cookie
      responses:
        "204":
          description: No content
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "409": {$ref: "#/components/responses/InvalidState"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/oidc/start:
    get:
      operationId: startOIDCSignIn
      tags: [Sign-in]
      summary: Redirect a browser to the OpenID Connect provider
      security: []
      responses:
        "303":
          description: "To the provider, or to `/#/sign-in-failed/REASON`."
        "default": {$ref: "#/components/responses/Failure"}
  /v1/oidc/callback:
    get:
      operationId: finishOIDCSignIn
      tags: [Sign-in]
      summary: Exchange the provider's authorization code for a session cookie
      security: []
      parameters:
        - {name: code, in: query, schema: {type: string}}
        - {name: state, in: query, schema: {type: string}}
      responses:
        "303":
          description: "To `/`, or to `/#/sign-in-failed/REASON`."
        "default": {$ref: "#/components/responses/Failure"}
  /v1/namespaces/{namespace}/links:
    parameters:
      - $ref: "#/components/parameters/namespace"
    get:
      operationId: listShareLinks
      tags: [Share links]
      summary: List the unexpired links of a namespace
      description: "For editors and owners."
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/ShareLinkList"}}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "default": {$ref: "#/components/responses/Failure"}
    post:
      operationId: createShareLink
      tags: [Share links]
      summary: Create a read-only link or an upload link
      description: "For editors and owners. The link for browsers is `GATEWAY/#/shared/TOKEN`, or `GATEWAY/#/upload/TOKEN` for an upload link."
      parameters:
        - $ref: "#/components/parameters/idempotency_key"
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/CreateShareLinkRequest"}}
      responses:
        "201":
          description: Created
          content:
            application/json: {schema: {$ref: "#/components/schemas/ShareLink"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/InvalidState"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/namespaces/{namespace}/links/{link}:
    parameters:
      - $ref: "#/components/parameters/namespace"
      - $ref: "#/components/parameters/link"
    delete:
      operationId: revokeShareLink
      tags: [Share links]
      summary: Revoke a link
      description: "For its creator and for owners."
      parameters:
        - $ref: "#/components/parameters/idempotency_key"
      responses:
        "204":
          description: No content
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/shared/{token}:
    parameters:
      - $ref: "#/components/parameters/token"
    get:
      operationId: readSharedListing
      tags: [Share links]
      summary: Describe a shared file or list a shared directory
      description: "`path` is relative to the shared directory. A conflict copy beside its original is not listed."
      security: []
      parameters:
        - $ref: "#/components/parameters/path_query"
        - $ref: "#/components/parameters/shared_file_id"
        - $ref: "#/components/parameters/link_key"
        - $ref: "#/components/parameters/page_token"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/SharedListing"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "403": {$ref: "#/components/responses/PasswordRequired"}
        "404": {$ref: "#/components/responses/NotFound"}
        "410": {$ref: "#/components/responses/Purged"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/shared/{token}/content:
    parameters:
      - $ref: "#/components/parameters/token"
    get:
      operationId: getSharedFile
      tags: [Share links]
      summary: Download the current revision of a shared file
      description: "`path` is relative to the shared directory, and absent for a link to a file."
      security: []
      parameters:
        - $ref: "#/components/parameters/path_query"
        - $ref: "#/components/parameters/shared_file_id"
        - $ref: "#/components/parameters/link_key"
        - $ref: "#/components/parameters/preview"
        - $ref: "#/components/parameters/range"
        - $ref: "#/components/parameters/if_range"
      responses:
        "200":
          description: OK
          content:
            application/octet-stream: {schema: {type: string, format: binary}}
        "206": {description: The requested range.}
        "400": {$ref: "#/components/responses/BadRequest"}
        "403": {$ref: "#/components/responses/PasswordRequired"}
        "404": {$ref: "#/components/responses/NotFound"}
        "410": {$ref: "#/components/responses/Purged"}
        "416": {$ref: "#/components/responses/RangeNotSatisfiable"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/shared/{token}/unlock:
    parameters:
      - $ref: "#/components/parameters/token"
    post:
      operationId: unlockShareLink
      tags: [Share links]
      summary: Exchange a link's password for its key
      description: >-
        The response also sets a cookie with the key. A gateway accepts 10 wrong passwords for a link, and then one a minute;
        further attempts get `too_many_attempts` (429).
      security: []
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/UnlockLinkRequest"}}
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/LinkKey"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "403": {$ref: "#/components/responses/PasswordRequired"}
        "404": {$ref: "#/components/responses/NotFound"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/shared/{token}/upload:
    parameters:
      - $ref: "#/components/parameters/token"
    get:
      operationId: describeUploadLink
      tags: [Share links]
      summary: Describe an upload link
      description: >-
        A read-only link gives 404 here, as an upload link does at the endpoints that read.
      security: []
      parameters:
        - $ref: "#/components/parameters/link_key"
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/UploadLinkInfo"}}
        "403": {$ref: "#/components/responses/PasswordRequired"}
        "404": {$ref: "#/components/responses/NotFound"}
        "default": {$ref: "#/components/responses/Failure"}
    post:
      operationId: checkLinkUpload
      tags: [Share links]
      summary: Check that a file would be accepted
      description: >-
        It reserves nothing. Send it before the blocks of a file.
      security: []
      parameters:
        - $ref: "#/components/parameters/link_key"
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/LinkUploadCheck"}}
      responses:
        "204": {description: No content}
        "400": {$ref: "#/components/responses/BadRequest"}
        "403": {$ref: "#/components/responses/PasswordRequired"}
        "404": {$ref: "#/components/responses/NotFound"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "507": {$ref: "#/components/responses/StorageFull"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/shared/{token}/blocks:
    parameters:
      - $ref: "#/components/parameters/token"
    post:
      operationId: uploadLinkBlocks
      tags: [Share links]
      summary: Upload blocks through an upload link
      description: >-
        The body is that of `uploadBlocks`. The tokens are valid for this link and 96 hours.
      security: []
      parameters:
        - $ref: "#/components/parameters/link_key"
      requestBody:
        required: true
        content:
          application/vnd.tessera.blocks.v1: {schema: {type: string, format: binary}}
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/UploadResult"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "403": {$ref: "#/components/responses/PasswordRequired"}
        "404": {$ref: "#/components/responses/NotFound"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "507": {$ref: "#/components/responses/StorageFull"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/shared/{token}/pages:
    parameters:
      - $ref: "#/components/parameters/token"
    post:
      operationId: stageLinkPage
      tags: [Share links]
      summary: Stage part of a long block list through an upload link
      description: >-
        Every block needs its token. The result is valid for this link and 24 hours.
      security: []
      parameters:
        - $ref: "#/components/parameters/link_key"
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/StagePageRequest"}}
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/LinkPage"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "403": {$ref: "#/components/responses/PasswordRequired"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/InvalidState"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/shared/{token}/commits:
    parameters:
      - $ref: "#/components/parameters/token"
    post:
      operationId: commitLinkFile
      tags: [Share links]
      summary: Add a file of uploaded blocks to the link's directory
      description: >-
        If the name is in use, the file gets a number in its name. `missing_blocks` asks for another upload.
      security: []
      parameters:
        - $ref: "#/components/parameters/link_key"
        - $ref: "#/components/parameters/idempotency_key"
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/LinkCommitRequest"}}
      responses:
        "204": {description: The file is saved. The name that it got would reveal the others.}
        "400": {$ref: "#/components/responses/BadRequest"}
        "403": {$ref: "#/components/responses/PasswordRequired"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/InvalidState"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "507": {$ref: "#/components/responses/StorageFull"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/shared/{token}/files/{path}:
    parameters:
      - $ref: "#/components/parameters/token"
      - {name: path, in: path, required: true, description: "One name, without a slash.", schema: {type: string}}
    put:
      operationId: putLinkFile
      tags: [Share links]
      summary: Add a file to the link's directory in one request
      description: >-
        It needs `Content-Length`, and cannot be resumed. If the name is in use, the file gets a number in its name.
      security: []
      parameters:
        - $ref: "#/components/parameters/link_key"
        - $ref: "#/components/parameters/idempotency_key"
        - {name: sender, in: query, description: The unverified name that members see., schema: {type: string}}
        - {name: file_set, in: query, description: As in LinkCommitRequest., schema: {type: string}}
      requestBody:
        required: true
        content:
          application/octet-stream: {schema: {type: string, format: binary}}
      responses:
        "204": {description: The file is saved. The name that it got would reveal the others.}
        "400": {$ref: "#/components/responses/BadRequest"}
        "403": {$ref: "#/components/responses/PasswordRequired"}
        "404": {$ref: "#/components/responses/NotFound"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "507": {$ref: "#/components/responses/StorageFull"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/shared/{token}/archive:
    parameters:
      - $ref: "#/components/parameters/token"
    get:
      operationId: getSharedArchive
      tags: [Share links]
      summary: Download a shared directory as a ZIP64 archive
      description: "`path` is relative to the shared directory. The archive omits symlinks, and the conflict copies that the listing omits."
      security: []
      parameters:
        - $ref: "#/components/parameters/path_query"
        - $ref: "#/components/parameters/shared_file_id"
        - $ref: "#/components/parameters/link_key"
      responses:
        "200":
          description: "The archive. A body that is shorter than `Content-Length` is incomplete."
          content:
            application/zip: {schema: {type: string, format: binary}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "403": {$ref: "#/components/responses/PasswordRequired"}
        "404": {$ref: "#/components/responses/NotFound"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/audit:
    get:
      operationId: listAuditEvents
      tags: [Operation]
      summary: Read the audit log
      description: Administrators only.
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/AuditPage"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/cluster:
    get:
      operationId: getCluster
      tags: [Operation]
      summary: Report the cluster's health
      description: Administrators only.
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/Cluster"}}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/cluster/partitions:
    get:
      operationId: listPartitions
      tags: [Operation]
      summary: List partitions
      description: Administrators only.
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/PartitionList"}}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/cluster/settings:
    get:
      operationId: listSettings
      tags: [Operation]
      summary: List settings
      description: Administrators only.
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/SettingList"}}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "default": {$ref: "#/components/responses/Failure"}
    patch:
      operationId: updateSettings
      tags: [Operation]
      summary: Change settings
      description: Administrators only. The body maps keys to values.
      requestBody:
        required: true
        content:
          application/json: {schema: {type: object, additionalProperties: {type: string}}}
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/SettingList"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/cluster/nodes/{node}:
    parameters:
      - $ref: "#/components/parameters/node"
    patch:
      operationId: updateNode
      tags: [Operation]
      summary: Start or cancel the drain of a node
      description: Administrators only.
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/UpdateNodeRequest"}}
      responses:
        "204":
          description: No content
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/InvalidState"}
        "default": {$ref: "#/components/responses/Failure"}
    delete:
      operationId: removeNode
      tags: [Operation]
      summary: Remove a node
      description: "Administrators only. With `force`, the node's data is declared destroyed."
      parameters:
        - $ref: "#/components/parameters/force"
      responses:
        "204":
          description: No content
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/InvalidState"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/cluster/nodes/{node}/destroyed:
    parameters:
      - $ref: "#/components/parameters/node"
    post:
      operationId: removeDestroyedNode
      tags: [Operation]
      summary: Remove a stopped node whose disk is lost, without a quorum
      description: Administrators only. Groups whose restarted voters wait only for this node resume, and the history ID stays.
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/RemoveDestroyedNodeRequest"}}
      responses:
        "204":
          description: No content
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/InvalidState"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/cluster/nodes/{node}/import:
    parameters:
      - $ref: "#/components/parameters/node"
    post:
      operationId: importNode
      tags: [Operation]
      summary: Import the disk of a removed storage node
      description: Administrators only. The node can then start again, and drains.
      responses:
        "204":
          description: No content
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/InvalidState"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/cluster/finalize:
    post:
      operationId: finalizeUpgrade
      tags: [Operation]
      summary: Raise the cluster version after an upgrade
      description: >-
        Administrators only. Refused with `invalid_state` unless every node is up and upgraded. Afterwards no node can be rolled back.
        If a node fails meanwhile, `current` stays below `target` until that node returns or is removed. The request can be repeated.
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/ClusterVersionStatus"}}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "409": {$ref: "#/components/responses/InvalidState"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/cluster/splits:
    post:
      operationId: splitShard
      tags: [Operation]
      summary: Give a namespace a Raft group of its own
      description: >-
        Administrators only; they need not be members. Answers when the split is finished, and at once if the namespace has its own group.
        A split that has started continues if the request ends.
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/SplitRequest"}}
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/SplitResult"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/InvalidState"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/cluster/force-recover:
    post:
      operationId: forceRecover
      tags: [Operation]
      summary: Recover groups that have lost their quorum
      description: Administrators only, and only the operator's token while the control group has no quorum. Changes the history ID.
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/ForceRecoverRequest"}}
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/ForceRecoverResult"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/cluster/backup:
    get:
      operationId: createBackup
      tags: [Operation]
      summary: Download a backup of the metadata
      description: Administrators only.
      responses:
        "200":
          description: OK
          content:
            application/vnd.tessera.backup.v1: {schema: {type: string, format: binary}}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/cluster/backup/plan:
    get:
      operationId: planBackup
      tags: [Operation]
      summary: Describe a new backup, whose groups are downloaded separately
      description: Administrators only.
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/BackupPlan"}}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/cluster/backup/groups/{group}:
    parameters:
      - {name: group, in: path, required: true, schema: {type: integer}}
    get:
      operationId: downloadBackupGroup
      tags: [Operation]
      summary: Download the Zstandard frame of one group of a backup
      description: Administrators only. `history_id` is required, and is that of the plan. After `history_mismatch`, start again with a new plan.
      parameters:
        - $ref: "#/components/parameters/history_id"
      responses:
        "200":
          description: OK
          content:
            application/vnd.tessera.backup.v1: {schema: {type: string, format: binary}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/cluster/backup/blocks:
    post:
      operationId: fetchBackupBlocks
      tags: [Operation]
      summary: Download blocks of any namespace for a backup, as background traffic
      description: >-
        Backup devices only. `history_id` is required, and is that of the plan. Returns block frames in request order.
        A frame has size 0 if the block was collected and no namespace references it. Needs cluster version 4.
      parameters:
        - $ref: "#/components/parameters/history_id"
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/BlockQuery"}}
      responses:
        "200":
          description: OK
          content:
            application/vnd.tessera.blocks.v1: {schema: {type: string, format: binary}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/cluster/backup/revocations:
    get:
      operationId: listBackupRevocations
      tags: [Operation]
      summary: Download the revocations and purges that a restore repeats
      description: Backup devices only. `history_id` is required, and is that of the plan. Needs cluster version 4.
      parameters:
        - $ref: "#/components/parameters/history_id"
        - name: Tessera-Readable-Version
          in: header
          description: The highest cluster version whose metadata the caller can read, by default 4. A cluster at a later version refuses the request.
          schema: {type: integer}
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/BackupRevocations"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "409": {$ref: "#/components/responses/InvalidState"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/gc/runs:
    post:
      operationId: runGC
      tags: [Operation]
      summary: Run one garbage collection cycle
      description: Administrators only.
      requestBody:
        content:
          application/json: {schema: {$ref: "#/components/schemas/GCRequest"}}
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/GCReport"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "409": {$ref: "#/components/responses/InvalidState"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/jobs:
    get:
      operationId: listJobs
      tags: [Operation]
      summary: List the running and recent GC cycles and checks
      description: Administrators only.
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/JobList"}}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/jobs/{job}:
    parameters:
      - {name: job, in: path, required: true, schema: {type: string}}
    get:
      operationId: getJob
      tags: [Operation]
      summary: Read a job, with its report once it has succeeded
      description: Administrators only.
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/Job"}}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "default": {$ref: "#/components/responses/Failure"}
    delete:
      operationId: cancelJob
      tags: [Operation]
      summary: Stop a job
      description: Administrators only.
      responses:
        "204":
          description: No content
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/gc/resume:
    post:
      operationId: resumeGC
      tags: [Operation]
      summary: Resume suspended garbage collection
      description: Administrators only.
      responses:
        "204":
          description: No content
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "default": {$ref: "#/components/responses/Failure"}
  /v1/fsck:
    post:
      operationId: runFsck
      tags: [Operation]
      summary: Check every referenced block
      description: Administrators only.
      requestBody:
        content:
          application/json: {schema: {$ref: "#/components/schemas/FsckRequest"}}
      responses:
        "200":
          description: OK
          content:
            application/json: {schema: {$ref: "#/components/schemas/FsckReport"}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "default": {$ref: "#/components/responses/Failure"}
components:
  securitySchemes:
    cacheGrant:
      type: http
      scheme: Grant
      description: The `token` of a CacheGrant. It downloads only encrypted blocks.
    deviceToken: {type: http, scheme: bearer}
    session:
      type: apiKey
      in: cookie
      name: __Host-tessera-session
      description: "For same-origin requests. Methods other than GET and HEAD also need the header `Tessera-Session: DEVICE_ID`."
  headers:
    ETag:
      description: The file's own revision in double quotes.
      schema: {type: string}
  parameters:
    group_id: {name: group, in: path, required: true, schema: {$ref: "#/components/schemas/GroupID"}}
    link: {name: link, in: path, required: true, description: The ID of a share link., schema: {type: string}}
    token: {name: token, in: path, required: true, description: The token of a share link., schema: {type: string}}
    preview:
      name: preview
      in: query
      description: "If true, an image, video or audio file has the media type of its extension."
      schema: {type: boolean}
    namespace:
      name: namespace
      in: path
      required: true
      schema: {$ref: "#/components/schemas/NamespaceID"}
    path:
      name: path
      in: path
      required: true
      description: "Percent-encoded names joined by slashes, without a leading slash."
      schema: {type: string}
    user:
      name: user
      in: path
      required: true
      schema: {type: string}
    device:
      name: device
      in: path
      required: true
      description: The device's ID.
      schema: {type: string}
    node:
      name: node
      in: path
      required: true
      schema: {type: string}
    path_query:
      name: path
      in: query
      description: "Without `path` and `file_id`, the root directory."
      schema: {type: string}
    file_id:
      name: file_id
      in: query
      description: "Takes precedence over `path`."
      schema: {$ref: "#/components/schemas/FileID"}
    link_key:
      name: Tessera-Link-Key
      in: header
      description: The result of `unlockShareLink`, for a link with a password. Its cookie serves as well.
      schema: {type: string}
    shared_file_id:
      name: file_id
      in: query
      description: "Selects the entry if nothing is at `path`, as after a rename. It must be beneath the shared directory."
      schema: {$ref: "#/components/schemas/FileID"}
    conflict_of:
      name: conflict_of
      in: query
      description: Marks the file, in the same commit, as a conflict copy of the entry with this ID.
      schema: {$ref: "#/components/schemas/FileID"}
    revision:
      name: revision
      in: query
      description: Read as of this seq. Omitted or 0 is the current state.
      schema: {type: integer, format: int64, minimum: 0}
    seq:
      name: seq
      in: query
      description: List as of this seq. Omitted or 0 is the current state.
      schema: {type: integer, format: int64, minimum: 0}
    offset:
      name: offset
      in: query
      description: Index of the first block.
      schema: {type: integer, format: int64, minimum: 0}
    page_token:
      name: page_token
      in: query
      description: "The `next_page_token` of the previous page."
      schema: {type: string}
    limit:
      name: limit
      in: query
      description: "A value above 10,000 is reduced to that. A page may be shorter."
      schema: {type: integer, minimum: 0, default: 1000}
    after:
      name: after
      in: query
      description: Exclusive seq. 0 is the start.
      schema: {type: integer, format: int64, minimum: 0}
    after_name:
      name: after
      in: query
      description: Exclusive user name.
      schema: {type: string}
    history_id:
      name: history_id
      in: query
      description: Refuse the request unless this is the cluster's history ID.
      schema: {type: string}
    time:
      name: time
      in: query
      required: true
      schema: {type: string, format: date-time}
    force:
      name: force
      in: query
      schema: {type: boolean}
    cursor:
      name: cursor
      in: query
      required: true
      description: "`NAMESPACE:SEQ` or `NAMESPACE:SEQ:HISTORY_ID`, once per namespace. SEQ is exclusive."
      schema: {type: array, minItems: 1, maxItems: 1024, items: {type: string}}
    idempotency_key:
      name: Idempotency-Key
      in: header
      description: >-
        Makes a retry return the original result. Keys of commits are scoped to a device and namespace, and are
        kept at least 7 days.
      schema: {type: string, maxLength: 255}
    history_id_header:
      name: Tessera-History-Id
      in: header
      description: The history ID of the base revision. The request is refused unless it is the cluster's.
      schema: {type: string}
    if_match:
      name: If-Match
      in: header
      description: The expected revision in double quotes, or a list of them.
      schema: {type: string}
    if_none_match:
      name: If-None-Match
      in: header
      description: "`*` creates a file with PUT. With GET, the revision that the client has cached."
      schema: {type: string}
    range:
      name: Range
      in: header
      description: "One byte range. With several, the whole file is sent."
      schema: {type: string}
    if_range:
      name: If-Range
      in: header
      description: "Apply `Range` only if the file has this revision."
      schema: {type: string}
  responses:
    BadRequest:
      description: "`invalid_request`, `invalid_path` or `invalid_block`."
      content:
        application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}
    Unauthenticated:
      description: "`unauthenticated`: the token is absent, unknown or revoked."
      content:
        application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}
    Forbidden:
      description: "`forbidden`: the caller's role does not allow the request."
      content:
        application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}
    NotFound:
      description: >-
        `not_found`, or `namespace_not_found` for an unknown namespace and for a caller who is not a member.
      content:
        application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}
    InvalidState:
      description: "`future_cursor`, `history_mismatch`, `missing_blocks`, `already_exists`, `invalid_state`, or `upgrade_pending` for a feature that waits for `tessera cluster finalize`."
      content:
        application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}
    PasswordRequired:
      description: "`password_required`: the link's key is missing, or the password is wrong."
      content:
        application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}
    Purged:
      description: "`purged`: an administrator has erased the file."
      content:
        application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}
    Conflict:
      description: "`conflict`: the base is not `current_revision`, which is 0 for an absent path."
      content:
        application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}
    TooLarge:
      description: "`too_large`: a size or count exceeds its limit."
      content:
        application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}
    RangeNotSatisfiable:
      description: "`range_not_satisfiable`: the range starts beyond the file."
      content:
        application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}
    KeyReused:
      description: "`idempotency_key_reused`: the key belongs to a different request."
      content:
        application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}
    Locked:
      description: "`locked`: another user holds `lock`."
      content:
        application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}
    PreconditionRequired:
      description: "`precondition_required`: the request names no base revision."
      content:
        application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}
    StorageFull:
      description: "`storage_full`: too few nodes have free space. `quota_exceeded`: the change does not fit in the quota, or the user has too many uncommitted bytes."
      content:
        application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}
    Failure:
      description: >-
        `overloaded` (429), `internal` (500) or `unavailable` (503). Retry 429 and 503 after `Retry-After`
        seconds, with the same idempotency key.
      content:
        application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}
  schemas:
    NamespaceID: {type: string, pattern: "^[0-9a-f]{16}$"}
    GroupID: {type: string, pattern: "^[0-9a-f]{16}$"}
    FileID: {type: string, pattern: "^[0-9]+$", description: Stable across moves and revisions. The root directory is 1.}
    Hash: {type: string, pattern: "^[0-9a-f]{64}$", description: SHA-256.}
    Seq: {type: integer, format: int64, minimum: 0, description: A position in a journal. A revision is the seq of a commit.}
    AlarmKind:
      type: string
      enum: [no_quorum, no_table, mass_failure, last_copy, incomplete, unwritable, disk_full, nearly_full, unplaced,
        map_change_failed, missing_voter, node_fault,
        replica_fault, lost_blocks, unchecked_blocks, slow_node, gc_suspended, restore_pending, site_at_risk]
    Op:
      type: string
      description: >-
        `put` creates or replaces a file with `blocks` or `pages`, and `symlink` a link to `target`. `mkdir`
        succeeds if the directory exists. `delete` includes everything beneath a directory. `move` needs an
        unoccupied `destination`. `copy` takes `source` as of `source_revision` (0 is current). `restore` gives
        the target its state at `source_revision`, and undeletes it if `base_revision` is 0. `resolve` clears
        `conflict_of`, or with `superseded_revision` ends that mark, which makes no revision; `base_revision` is then 0
        if the target is deleted. `check` changes nothing, and conflicts unless the target exists with `base_revision`.
        For a directory, it also conflicts if anything beneath it has changed since.
      enum: [put, symlink, mkdir, delete, move, copy, restore, resolve, check]
    Kind:
      type: string
      enum: [file, directory, symlink]
    ChangeOp:
      type: string
      description: Readers skip values that they do not know. Moving or deleting a directory is one change. `resolve` is the end of a supersession mark; like a lock, it is not a revision.
      enum: [create, update, delete, move, mkdir, purge, lock, unlock, break_lock, resolve]
    Role:
      type: string
      enum: [viewer, editor, owner]
    Code:
      type: string
      enum: [invalid_request, invalid_path, invalid_block, unauthenticated, forbidden, not_found,
        namespace_not_found, method_not_allowed, already_exists, invalid_state, future_cursor, history_mismatch,
        missing_blocks, purged, conflict, too_large, range_not_satisfiable, idempotency_key_reused, locked,
        precondition_required, overloaded, internal, block_lost, unavailable, storage_full, upgrade_pending,
        quota_exceeded, namespace_archived, password_required, too_many_attempts]
    BackupPlan:
      description: Describes a backup whose groups are downloaded separately.
      type: object
      required: [backup_id, cluster_id, history_id, start_time, group_count, parallel_count]
      properties:
        backup_id: {type: string}
        cluster_id: {type: string}
        history_id:
          description: For the further requests of the backup. It changes with the cluster's history ID, and with each shard split.
          type: string
        start_time:
          description: By the cluster's clock. The backup has every commit acknowledged before it.
          type: string
          format: date-time
        group_count:
          description: Counts the shards and the control group, which is group 0 and must be downloaded last.
          type: integer
        parallel_count:
          description: The number of downloads that keeps every metadata node busy.
          type: integer
    BlockClaim:
      description: >-
        References a block in a commit or page. A hash alone grants nothing: the request must carry the block's
        frame or its `token`, or the namespace must already reference the block.
      type: object
      allOf: [{$ref: "#/components/schemas/Ref"}]
      properties:
        token:
          description: "From an UploadResult, and proves that this user sent the bytes."
          type: string
    Announcement:
      description: "Names stored blocks of a file that is not yet committed. It is a hint outside the journal, and may be lost."
      type: object
      required: [upload_id, path, blocks]
      properties:
        upload_id:
          description: "Chosen by the sender, and the same in all announcements of one file."
          type: string
          minLength: 1
          maxLength: 64
        parent_id:
          description: "The directory to which `path` is relative. The default is the root."
          type: integer
          format: int64
        path: {type: string}
        blocks:
          description: "At most 1,024 blocks. It is empty if the sender has abandoned the upload."
          type: array
          items: {$ref: "#/components/schemas/AnnouncedBlock"}
    AnnouncedBlock:
      description: "A block at its expected offset in the file."
      type: object
      allOf: [{$ref: "#/components/schemas/BlockClaim"}]
      required: [offset]
      properties:
        offset: {type: integer, format: int64, minimum: 0}
    UploadResult:
      description: "Has one upload token for each uploaded frame, in order."
      type: object
      required: [tokens]
      properties:
        tokens: {type: array, items: {type: string}}
    BlockQuery:
      description: Names blocks to look up or fetch.
      type: object
      required: [blocks]
      properties:
        blocks: {type: array, items: {$ref: "#/components/schemas/Ref"}}
    MissingBlocks:
      description: Holds the queried blocks that the namespace does not reference.
      type: object
      required: [missing]
      properties:
        missing: {type: array, items: {$ref: "#/components/schemas/Hash"}}
        lost:
          description: With `verify`, the referenced blocks that have no valid copy on a running node. An upload restores them.
          type: array
          items: {$ref: "#/components/schemas/Hash"}
    StagePageRequest:
      description: >-
        Stages 1 to 1,024 references. The namespace references them until the page expires, so an interrupted
        upload can resume.
      type: object
      required: [blocks]
      properties:
        blocks: {type: array, items: {$ref: "#/components/schemas/BlockClaim"}}
    StagePageResult:
      description: Holds the SHA-256 of the concatenated frame headers of a staged page.
      type: object
      required: [page]
      properties:
        page: {$ref: "#/components/schemas/Hash"}
    BlockListPage:
      description: "Part of a revision's block list, from the requested block offset."
      type: object
      required: [blocks, block_count]
      properties:
        blocks: {type: array, items: {$ref: "#/components/schemas/Ref"}}
        block_count:
          description: Length of the whole list.
          type: integer
    Cluster:
      description: The reply to GET /v1/cluster.
      type: object
      required: [healthy, is_stale, history_id, map_version, gc_epoch, alarms, partitions, repair, rebalance,
        capacity, groups, nodes]
      properties:
        healthy:
          description: >-
            True when every partition has three reconciled live members and every group has all its voters.
          type: boolean
        is_stale:
          description: "True if the control group did not answer, so nodes and partitions are as last known."
          type: boolean
        history_id: {type: string}
        map_version: {type: integer, format: int64}
        gc_epoch: {type: integer, format: int64}
        version: {$ref: "#/components/schemas/ClusterVersionStatus"}
        alarms: {type: array, items: {$ref: "#/components/schemas/Alarm"}}
        partitions: {$ref: "#/components/schemas/PartitionSummary"}
        repair: {$ref: "#/components/schemas/RepairProgress"}
        rebalance: {$ref: "#/components/schemas/RebalanceProgress"}
        capacity: {$ref: "#/components/schemas/Capacity"}
        sites:
          description: Ordered by name. Absent if no node has a site.
          type: array
          items: {$ref: "#/components/schemas/Site"}
        groups: {type: array, items: {$ref: "#/components/schemas/Group"}}
        nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
    Site:
      description: A data centre, and the cluster as it would be now without it. Nodes without a site count as lost with it.
      type: object
      required: [name, node_count, up_node_count, survives_loss, incomplete_partitions, unwritable_partitions,
        groups_without_quorum, remaining_gateways]
      properties:
        name: {type: string}
        node_count: {type: integer}
        up_node_count: {type: integer}
        survives_loss:
          description: True if saves are known to continue, and no acknowledged save to be lost, without the site.
          type: boolean
        incomplete_partitions:
          description: Partitions that may have a block whose every copy is in the site or unavailable already.
          type: integer
        unwritable_partitions:
          description: Partitions that would have writable nodes in fewer than three failure domains.
          type: integer
        groups_without_quorum: {type: integer}
        remaining_gateways: {type: integer}
    ClusterVersionStatus:
      description: The cluster version, and the progress of an upgrade.
      type: object
      required: [current, target, supported]
      properties:
        current: {type: integer}
        target:
          description: Exceeds `current` while a finalization is in progress.
          type: integer
        supported:
          description: The highest version that a node supports. An upgrade is pending while it exceeds `current`.
          type: integer
        waiting_for:
          description: The nodes that prevent the next step of a pending upgrade, because they are down or run an earlier release.
          type: array
          items: {type: string}
    Alarm:
      description: A condition that needs an operator's attention.
      type: object
      required: [kind, message]
      properties:
        kind: {$ref: "#/components/schemas/AlarmKind"}
        message: {type: string}
    PartitionSummary:
      description: "Counts partitions. `healthy`, `reconciling`, `degraded` and `critical` add up to `total`."
      type: object
      required: [total, healthy, reconciling, degraded, critical, incomplete, unwritable]
      properties:
        total: {type: integer}
        healthy: {type: integer}
        reconciling:
          description: "`reconciling` partitions have three live members and three copies, which the members have yet to compare."
          type: integer
        degraded:
          description: "`degraded` partitions have two complete copies, or a member that is down."
          type: integer
        critical:
          description: "`critical` partitions have at most one complete copy."
          type: integer
        incomplete:
          description: "`incomplete` partitions are critical ones whose live holders may lack an acknowledged block."
          type: integer
        unwritable:
          description: "`unwritable` partitions have writable nodes in fewer than three failure domains."
          type: integer
    RepairProgress:
      description: Sums the repair backlog that the storage nodes have found.
      type: object
      required: [pending_blocks, pending_bytes, bytes_per_s]
      properties:
        pending_blocks: {type: integer, format: int64}
        pending_bytes: {type: integer, format: int64}
        bytes_per_s: {type: number}
        remaining_s:
          description: An estimate. It is absent without a backlog or a measured rate.
          type: number
        starts_in_s:
          description: An estimate of the time until the next storage node that is down is replaced. It is absent if none will be.
          type: number
        is_suspended:
          description: A mass failure keeps the nodes that are down from being replaced.
          type: boolean
    RebalanceProgress:
      description: "The planned moves of partitions: drains, growth and relief of nearly full disks."
      type: object
      required: [moving_partitions, releasing_partitions, pending_bytes]
      properties:
        moving_partitions:
          description: Partitions that are being copied to an incoming holder.
          type: integer
        releasing_partitions:
          description: Partitions with a live former member that has yet to drop its copies.
          type: integer
        pending_bytes:
          description: An estimate of what the incoming holders have yet to copy.
          type: integer
          format: int64
        remaining_s:
          description: An estimate. It is absent without pending bytes or a measured rate.
          type: number
    Capacity:
      description: The disks of the storage nodes that are up.
      type: object
      required: [used_bytes, capacity_bytes, writable_bytes, fullest_fill]
      properties:
        used_bytes: {type: integer, format: int64}
        capacity_bytes: {type: integer, format: int64}
        writable_bytes:
          description: The amount of new content whose three copies fit in distinct failure domains.
          type: integer
          format: int64
        fullest_node: {type: string}
        fullest_fill:
          description: The used share of the capacity of `fullest_node`, from 0 to 1.
          type: number
        until_full_s:
          description: An estimate of the time until saves are refused. It is absent without measured growth.
          type: number
    Group:
      description: "The state of a Raft group: 0 is the control group and the others are journal shards."
      type: object
      required: [id, healthy, leader, term, applied_index, voters, current_voters, waiting_for]
      properties:
        id: {type: integer}
        healthy: {type: boolean}
        leader:
          description: "A node ID, or empty while the group has no leader."
          type: string
        term: {type: integer, format: int64}
        applied_index: {type: integer, format: int64}
        voters:
          description: "The desired voters, and `current_voters` the actual ones that respond and are caught up."
          type: array
          items: {type: string}
        current_voters: {type: array, items: {type: string}}
        waiting_for:
          description: Lists the nodes that the group lacks for a leader or for full health.
          type: array
          items: {type: string}
        load: {$ref: "#/components/schemas/GroupLoad"}
        split: {$ref: "#/components/schemas/GroupSplit"}
        unused:
          description: Marks the group of an abandoned split, which holds no namespace.
          type: boolean
    GroupLoad:
      description: The latest measurement of a journal shard.
      type: object
      required: [commands_per_second, utilization, bytes]
      properties:
        commands_per_second: {type: number}
        utilization:
          description: The fraction of the time that the leader spends applying commands.
          type: number
        bytes:
          description: An estimate of the size of the shard's namespaces in one replica.
          type: integer
          format: int64
    GroupSplit:
      description: The split that creates a group. The group receives those namespaces of its parent whose IDs are in the range.
      type: object
      required: [parent_group, first_namespace, last_namespace, state]
      properties:
        parent_group: {type: integer}
        first_namespace: {$ref: "#/components/schemas/NamespaceID"}
        last_namespace: {$ref: "#/components/schemas/NamespaceID"}
        state: {type: string, enum: [copying, pruning, finished]}
    SplitRequest:
      description: Asks for a Raft group that holds only this namespace.
      type: object
      required: [namespace]
      properties:
        namespace: {$ref: "#/components/schemas/NamespaceID"}
    SplitResult:
      description: Names the group that holds only the namespace, and the group that held it before.
      type: object
      required: [namespace, group, parent_group]
      properties:
        namespace: {$ref: "#/components/schemas/NamespaceID"}
        group: {type: integer}
        parent_group: {type: integer}
    Node:
      description: The state of a registered server process.
      type: object
      required: [id, role, domain, host, address, weight, state, is_draining, is_full, assignment_count,
        used_bytes, capacity_bytes, block_count]
      properties:
        id: {type: string}
        version:
          description: The highest cluster version of the node's release. Absent until the control leader has a heartbeat of the node.
          type: integer
        save_latency: {$ref: "#/components/schemas/SaveLatency"}
        role: {type: string}
        domain: {type: string}
        site:
          description: Absent for a node without a site.
          type: string
        host: {type: string}
        address: {type: string}
        weight: {type: number}
        state:
          description: "`up`, `down` or `out`."
          type: string
        is_draining: {type: boolean}
        is_full: {type: boolean}
        is_opening:
          description: True while a storage node reads its disk after a start. It is not replaced meanwhile.
          type: boolean
        assignment_count:
          description: The number of partitions held or groups joined. A drain ends at 0.
          type: integer
        used_bytes: {type: integer, format: int64}
        capacity_bytes: {type: integer, format: int64}
        block_count: {type: integer, format: int64}
    RemoveDestroyedNodeRequest:
      description: "The body of POST /v1/cluster/nodes/{node}/destroyed."
      type: object
      properties:
        force: {type: boolean, description: Also remove a storage node that may hold the last copy of a block.}
    UpdateNodeRequest:
      description: "The body of PATCH /v1/cluster/nodes/{id}."
      type: object
      required: [is_draining]
      properties:
        is_draining: {type: boolean}
    Partition:
      description: Lists the holders of one range of block hashes by node ID.
      type: object
      required: [id, version, members]
      properties:
        id: {type: integer}
        version: {type: integer, format: int64}
        members: {type: array, items: {type: string}}
        standbys: {type: array, items: {type: string}}
        former_members: {type: array, items: {type: string}}
        intake: {type: array, items: {type: string}, description: The members and standbys that take small blocks under load.}
        reconciled: {type: array, items: {type: string}}
        incoming:
          description: The node that copies the partition, and then replaces the member `outgoing`.
          type: string
        outgoing: {type: string}
    PartitionList:
      description: The reply to GET /v1/cluster/partitions.
      type: object
      required: [partitions]
      properties:
        partitions: {type: array, items: {$ref: "#/components/schemas/Partition"}}
    Setting:
      description: A cluster-wide setting.
      type: object
      required: [key, value, default, description]
      properties:
        key: {type: string}
        value: {type: string}
        default: {type: string}
        description: {type: string}
    SettingList:
      description: The reply to GET and PATCH /v1/cluster/settings.
      type: object
      required: [settings]
      properties:
        settings: {type: array, items: {$ref: "#/components/schemas/Setting"}}
    ForceRecoverRequest:
      description: The body of POST /v1/cluster/force-recover.
      type: object
      required: [accept_data_loss]
      properties:
        accept_data_loss:
          description: "`accept_data_loss` must be true: commits that only the absent nodes hold are lost."
          type: boolean
        force:
          description: Changes the history ID even if every group has a leader.
          type: boolean
        assume_stopped:
          description: Confirms that the absent metadata nodes are stopped, where the network does not show it.
          type: boolean
        discard_splits:
          description: Accepts the loss of the commits of reachable groups whose split the surviving replicas of the control group lack.
          type: boolean
    ForceRecoverResult:
      description: Holds the current history ID and the groups that were recovered.
      type: object
      required: [history_id, groups]
      properties:
        history_id: {type: string}
        groups: {type: array, items: {type: integer}}
    Operation:
      description: >-
        One step of a commit. Steps run in order, and each sees the effect of those before it. Missing parent
        directories are created.
      type: object
      allOf: [{$ref: "#/components/schemas/Attributes"}]
      required: [op]
      properties:
        op: {$ref: "#/components/schemas/Op"}
        file_id:
          description: >-
            Selects an existing target wherever it now is; `path` is then ignored. Otherwise the target is
            `path`, relative to `parent_id` or to the root.
          allOf: [{$ref: "#/components/schemas/FileID"}]
        parent_id: {$ref: "#/components/schemas/FileID"}
        path: {type: string}
        base_revision:
          description: >-
            The target's revision before this commit; 0 requires that it does not exist. For a directory it is
            any `seq` that the author has seen: a move conflicts if the directory itself changed later, and a
            delete also if anything beneath it did. Without `file_id`, a base that may have described another
            entry at `path` conflicts, and `current_revision` is the `seq` of the directory move to state instead.
          allOf: [{$ref: "#/components/schemas/Seq"}]
        blocks:
          description: >-
            The content of a file of at most 1,024 blocks. A longer file names staged `pages` instead, all full
            except the last.
          type: array
          items: {$ref: "#/components/schemas/BlockClaim"}
        pages: {type: array, items: {$ref: "#/components/schemas/Hash"}}
        conflict_of:
          description: >-
            Marks the target of a put, symlink, mkdir or move as a conflict copy of another entry, which may be
            deleted. Later revisions keep the mark.
          allOf: [{$ref: "#/components/schemas/FileID"}]
        superseded_revision:
          description: >-
            Adds a supersession mark to a put, symlink, copy or move: the result may not contain the change of this
            revision of the target. It needs cluster version 4.
          allOf: [{$ref: "#/components/schemas/Seq"}]
        superseded_file_id:
          description: The file or symlink that has `superseded_revision`, if it is not the target.
          allOf: [{$ref: "#/components/schemas/FileID"}]
        destination_parent_id:
          description: "`destination` is relative to `destination_parent_id` or to the root."
          allOf: [{$ref: "#/components/schemas/FileID"}]
        destination: {type: string}
        source_file_id:
          description: "Selects the source of a copy wherever it is; `source` is then ignored."
          allOf: [{$ref: "#/components/schemas/FileID"}]
        source: {type: string}
        source_revision: {$ref: "#/components/schemas/Seq"}
    CommitRequest:
      description: >-
        An atomic list of operations that takes one `seq`, or none if it is refused or changes nothing. Under an
        idempotency key, two requests are the same if they differ only in upload tokens and attached block
        frames.
      type: object
      required: [operations]
      properties:
        operations: {type: array, items: {$ref: "#/components/schemas/Operation"}}
        history_id:
          description: >-
            `history_id`, if set, refuses the commit unless the base revisions belong to the current history.
          type: string
        keep_logs:
          description: >-
            States that the caller maintains the `-wal`, `-journal` and `.wal` files of databases. Otherwise a put,
            copy, move or restore that replaces a SQLite or DuckDB database conflicts with a log that is not
            empty, unless the commit writes or deletes it.
          type: boolean
    FileResult:
      description: Identifies the revision that an operation produced.
      type: object
      required: [file_id, revision]
      properties:
        file_id: {$ref: "#/components/schemas/FileID"}
        revision: {$ref: "#/components/schemas/Seq"}
    CommitResult:
      description: Acknowledges a durable commit.
      type: object
      required: [seq, files]
      properties:
        seq: {$ref: "#/components/schemas/Seq"}
        files:
          description: Has one element for each operation.
          type: array
          items: {$ref: "#/components/schemas/FileResult"}
    Attributes:
      description: The properties of a revision that its author chooses.
      type: object
      properties:
        mtime:
          description: The mtime on the author's device. It decides nothing on the server.
          type: string
          format: date-time
        executable: {type: boolean}
        target:
          description: The text of a symlink. The server never follows it.
          type: string
    FileState:
      description: A tree entry as of one revision.
      type: object
      allOf: [{$ref: "#/components/schemas/Attributes"}]
      required: [file_id, path, size]
      properties:
        file_id: {$ref: "#/components/schemas/FileID"}
        parent_id: {$ref: "#/components/schemas/FileID"}
        path:
          description: "The full path as of the `seq` that was read. Its last component is the entry's name."
          type: string
        kind: {$ref: "#/components/schemas/Kind"}
        size: {type: integer, format: int64}
        content_id:
          description: The SHA-256 of the concatenated page hashes of a file's blocks.
          allOf: [{$ref: "#/components/schemas/Hash"}]
        blocks:
          description: The whole block list if it has at most 2 references.
          type: array
          items: {$ref: "#/components/schemas/Ref"}
        conflict_of:
          description: The original's ID while this entry is an unresolved conflict copy.
          allOf: [{$ref: "#/components/schemas/FileID"}]
        content_purged: {type: boolean, description: "An administrator has purged this superseded version, so reading it gives `purged`."}
    FileInfo:
      description: A FileState with the commit that produced it.
      type: object
      allOf: [{$ref: "#/components/schemas/FileState"}]
      required: [revision]
      properties:
        revision:
          description: "`revision` of a directory is the `seq` that created or last moved it."
          allOf: [{$ref: "#/components/schemas/Seq"}]
        user: {type: string}
        device: {type: string}
        time: {type: string, format: date-time}
        op:
          description: >-
            Set in history and deleted listings. With `delete`, `revision` is the `seq` of the deletion, and the
            last state is readable at `revision`-1.
          allOf: [{$ref: "#/components/schemas/ChangeOp"}]
    Listing:
      description: >-
        One page of entries. All pages of a directory or tree listing describe the same `seq`. The root
        directory is not listed.
      type: object
      required: [seq, history_id, files]
      properties:
        seq: {$ref: "#/components/schemas/Seq"}
        history_id: {type: string}
        files: {type: array, items: {$ref: "#/components/schemas/FileInfo"}}
        next_page_token: {type: string}
    SearchMatch:
      description: A current entry whose name contains every word of a query.
      type: object
      allOf: [{$ref: "#/components/schemas/FileInfo"}]
      required: [namespace, namespace_name]
      properties:
        namespace: {$ref: "#/components/schemas/NamespaceID"}
        namespace_name: {type: string}
    SearchPage:
      description: One page of matches, ordered by namespace ID and then from the newest entry to the oldest.
      type: object
      required: [matches]
      properties:
        matches: {type: array, items: {$ref: "#/components/schemas/SearchMatch"}}
        next_page_token: {type: string}
    UndeletionPage:
      description: "One page of the plan that returns a deleted tree. All pages describe the same `seq`."
      type: object
      required: [seq, steps]
      properties:
        seq: {$ref: "#/components/schemas/Seq"}
        next_page_token: {type: string}
        steps: {type: array, items: {$ref: "#/components/schemas/UndeletionStep"}}
        omitted_paths:
          description: These stay deleted, because their name is in use or another version of their database or package exists.
          type: array
          items: {type: string}
        earlier_deletion_count:
          description: The number of entries that were already deleted from the directories of this page, and stay deleted.
          type: integer
    UndeletionStep:
      description: "Returns one entry to `path`."
      type: object
      required: [path, kind, operation]
      properties:
        path: {type: string}
        kind: {$ref: "#/components/schemas/Kind"}
        operation: {$ref: "#/components/schemas/Operation"}
    SeqResult:
      description: "The last `seq` committed at or before a time, or 0."
      type: object
      required: [seq]
      properties:
        seq: {$ref: "#/components/schemas/Seq"}
    Lock:
      description: >-
        Gives one user the sole right to change, move or delete a file. Taking or releasing it adds a journal
        entry but leaves the file's revision unchanged.
      type: object
      required: [file_id, path, user, device, time]
      properties:
        file_id: {$ref: "#/components/schemas/FileID"}
        path: {type: string}
        user: {type: string}
        device: {type: string}
        time: {type: string, format: date-time}
    Fork:
      description: Names a history that a restore or a forced recovery has ended.
      type: object
      required: [history_id, seq]
      properties:
        history_id: {type: string}
        seq:
          description: The last entry of that history that the current one also has, or 0.
          $ref: "#/components/schemas/Seq"
    ForkList:
      description: Holds the histories from which the current journal of a namespace descends.
      type: object
      required: [history_id, forks]
      properties:
        history_id: {type: string}
        forks:
          description: The newest 256, newest first. Histories that ended before cluster version 4 are omitted.
          type: array
          items: {$ref: "#/components/schemas/Fork"}
        purged_file_ids:
          description: After a restore or a forced recovery, the files that any history has purged. The journal has no entry for those that only a former history had. Do not upload them again.
          type: array
          items: {$ref: "#/components/schemas/FileID"}
    LockList:
      description: Holds every lock of a namespace.
      type: object
      required: [locks]
      properties:
        locks: {type: array, items: {$ref: "#/components/schemas/Lock"}}
    Conflict:
      description: >-
        Two versions of which a user has not chosen one yet. Each has the user, device and time of its save.
        Kind `copy` links a conflict copy to its original; deleting the copy, or `resolve` on it, ends the conflict.
        Kind `superseded` is a supersession mark: a save replaced a revision whose change it may not contain. Only
        `resolve` with its `superseded_revision`, or a purge of that revision, ends it.
      type: object
      required: [kind, copy, original]
      properties:
        kind: {type: string, enum: [copy, superseded]}
        copy:
          description: The current state of the entry that received the later save. In a mark it has `op` `delete` or `purge` if that entry no longer exists.
          allOf: [{$ref: "#/components/schemas/FileInfo"}]
        original:
          description: "Has `op` `delete` if it is deleted, as when an edit outlived a concurrent delete. In a mark it is the superseded revision."
          allOf: [{$ref: "#/components/schemas/FileInfo"}]
        superseded_revision:
          description: The `revision` of `original` in a mark.
          allOf: [{$ref: "#/components/schemas/Seq"}]
        superseded_seq:
          description: The last `seq` at which `superseded_revision` was current. The rest of its package or database is read at this `seq`.
          allOf: [{$ref: "#/components/schemas/Seq"}]
        mark_seq:
          description: The commit that added the mark. Keeping `superseded` gives `invalid_state` if it would replace or remove what was committed later.
          allOf: [{$ref: "#/components/schemas/Seq"}]
        document:
          description: In a mark, the path of the package or primary file to which `copy` belongs, or else of `copy`. The marks of one document end together.
          type: string
    ResolutionRequest:
      type: object
      required: [keep, marks, seq]
      properties:
        keep:
          description: "`current` changes no file, `superseded` makes the superseded version the next revision of its document, and `both` saves it beside the document."
          type: string
          enum: [current, superseded, both]
        marks:
          description: Up to 4,096 listed marks. Except with `current`, they name at most 64 files and packages. With `superseded`, those of one document have one `superseded_seq`.
          type: array
          items: {$ref: "#/components/schemas/Conflict"}
        seq:
          description: The state that the user has seen.
          allOf: [{$ref: "#/components/schemas/Seq"}]
        history_id: {type: string}
    ResolutionPlan:
      description: One commit. It conflicts if a mark has ended, or if a document has changed since `seq`.
      type: object
      required: [operations]
      properties:
        operations: {type: array, items: {$ref: "#/components/schemas/Operation"}}
        copy_paths:
          description: The paths at which `both` saves the superseded versions.
          type: array
          items: {type: string}
    ConflictList:
      description: One page of the unresolved conflicts of a namespace.
      type: object
      required: [conflicts]
      properties:
        conflicts: {type: array, items: {$ref: "#/components/schemas/Conflict"}}
        next_page_token: {type: string}
    PurgeRequest:
      description: "Asks to erase every revision of one file. It has a `file_id`, or a `path` that only one file has had."
      type: object
      required: [confirm]
      properties:
        file_id: {$ref: "#/components/schemas/FileID"}
        path: {type: string}
        revision:
          description: >-
            With `file_id`, the last revision that the sender saw. If the file has another, the purge gives `invalid_state`.
            Without it, a request that arrives late erases whatever is there by then. It needs cluster version 5.
          allOf: [{$ref: "#/components/schemas/Seq"}]
        confirm: {type: boolean}
    PurgeTarget:
      description: The file that a purge would erase, with its last revision and its last path.
      type: object
      required: [file_id, revision, path]
      properties:
        file_id: {$ref: "#/components/schemas/FileID"}
        revision: {$ref: "#/components/schemas/Seq"}
        path: {type: string}
    Change:
      description: "The effect of a commit on one entry, with the entry's state after it."
      type: object
      allOf: [{$ref: "#/components/schemas/FileState"}]
      required: [op]
      properties:
        op: {$ref: "#/components/schemas/ChangeOp"}
        old_path: {type: string}
        superseded_revision:
          description: With `superseded_file_id`, identifies the supersession mark that the change adds, or that `resolve` ends.
          allOf: [{$ref: "#/components/schemas/Seq"}]
        superseded_file_id: {$ref: "#/components/schemas/FileID"}
    JournalEntry:
      description: One commit.
      type: object
      required: [seq, user, device, time, changes]
      properties:
        seq: {$ref: "#/components/schemas/Seq"}
        user: {type: string}
        device:
          description: The device's ID.
          type: string
        time: {type: string, format: date-time}
        changes: {type: array, items: {$ref: "#/components/schemas/Change"}}
    JournalPage:
      description: A contiguous range of a journal.
      type: object
      required: [history_id, has_more, entries]
      properties:
        history_id: {type: string}
        has_more: {type: boolean}
        entries: {type: array, items: {$ref: "#/components/schemas/JournalEntry"}}
    WatchEvent:
      description: "The data of an \"entries\" event: the next entries of one namespace."
      type: object
      required: [namespace, entries]
      properties:
        namespace: {$ref: "#/components/schemas/NamespaceID"}
        entries: {type: array, items: {$ref: "#/components/schemas/JournalEntry"}}
    Job:
      description: A garbage collection cycle or an fsck. It continues without its caller, and across leader changes.
      type: object
      required: [id, kind, state, started_at, done_partitions, total_partitions]
      properties:
        id: {type: string}
        kind: {type: string, enum: [gc, fsck]}
        state: {type: string, enum: [running, succeeded, failed, cancelled]}
        started_at: {type: string, format: date-time}
        ended_at: {type: string, format: date-time}
        done_partitions: {type: integer}
        total_partitions: {type: integer}
        error: {type: string}
        gc_report: {$ref: "#/components/schemas/GCReport"}
        fsck_report: {$ref: "#/components/schemas/FsckReport"}
    JobList:
      description: The running jobs and those that ended recently, oldest first.
      type: object
      required: [jobs]
      properties:
        jobs:
          type: array
          items: {$ref: "#/components/schemas/Job"}
    GCRequest:
      description: The body of POST /v1/gc/runs.
      type: object
      properties:
        grace_period:
          description: A Go duration that replaces the gc.grace_period setting for this cycle.
          type: string
        quick:
          description: Rewrites only the segments that are at least 25% dead, so purged content may stay on the disks.
          type: boolean
    GCReport:
      description: Describes one completed garbage collection cycle.
      type: object
      required: [epoch, referenced_blocks, trashed_copies, reclaimed_bytes, deferred_partitions, skipped_nodes, duration_s]
      properties:
        epoch:
          description: "The fence of the cycle: unreferenced copies last pinned before it were trashed."
          type: integer
          format: int64
        referenced_blocks: {type: integer, format: int64}
        trashed_copies: {type: integer, format: int64}
        reclaimed_bytes: {type: integer, format: int64}
        deferred_partitions:
          description: Counts the partitions in which moving blocks or a restart may have kept garbage for the next cycle.
          type: integer
        skipped_nodes:
          description: Maps each storage node that did not complete the cycle to the reason.
          type: object
          additionalProperties: {type: string}
        duration_s: {type: number}
    FsckRequest:
      description: The body of POST /v1/fsck.
      type: object
      properties:
        quick:
          description: Checks the storage nodes' indexes without reading the blocks.
          type: boolean
    FsckReport:
      description: The result of checking every referenced block against the disks.
      type: object
      required: [damaged, checked_blocks, lost_blocks, unreachable_blocks, under_replicated_blocks, corrupt_copies,
        copies_by_domain, skipped_nodes, blocks, truncated, duration_s]
      properties:
        damaged:
          description: "True if a block is lost or under-replicated, if a copy was corrupt, or if a record is damaged."
          type: boolean
        checked_blocks: {type: integer, format: int64}
        lost_blocks:
          description: "`lost_blocks` have no valid copy on any of their holders, which have all answered."
          type: integer
          format: int64
        unreachable_blocks:
          description: "`unreachable_blocks` have no valid copy on the holders that answered, and a holder that did not."
          type: integer
          format: int64
        under_replicated_blocks:
          description: "`under_replicated_blocks` have valid copies in one or two failure domains."
          type: integer
          format: int64
        corrupt_copies:
          description: "`corrupt_copies` failed verification during this check and were quarantined."
          type: integer
          format: int64
        copies_by_domain:
          description: Counts the valid copies in each failure domain.
          type: object
          additionalProperties: {type: integer, format: int64}
        skipped_nodes:
          description: Maps each unreachable holder to the reason. Its copies are not counted.
          type: object
          additionalProperties: {type: string}
        blocks:
          description: "Lists the damaged blocks, those with the fewest valid copies first."
          type: array
          items: {$ref: "#/components/schemas/FsckBlock"}
        damaged_records:
          description: The damaged revisions, journal entries and page lists, at most 100. Absent if there are none.
          type: array
          items: {$ref: "#/components/schemas/FsckRecord"}
        truncated:
          description: "True if `blocks` or their revisions exceeded a limit."
          type: boolean
        duration_s: {type: number}
    FsckBlock:
      description: Describes one damaged block.
      type: object
      required: [hash, valid_copies, corrupt_copies, revisions]
      properties:
        hash: {type: string}
        valid_copies: {type: array, items: {$ref: "#/components/schemas/FsckCopy"}}
        corrupt_copies: {type: array, items: {$ref: "#/components/schemas/FsckCopy"}}
        revisions: {type: array, items: {$ref: "#/components/schemas/FsckRevision"}}
        unreachable_nodes: {type: array, items: {type: string}}
    LossStatus:
      type: object
      required: [version]
      properties:
        version:
          description: "`version` is 0 while the cluster knows of no lost block. It changes with the set of lost blocks."
          type: integer
          format: int64
    FilePosition:
      type: object
      required: [file_id, offset]
      properties:
        file_id: {type: string}
        offset: {type: integer, format: int64}
    LostRange:
      type: object
      required: [file_id, offset, path, hash, size]
      properties:
        file_id: {type: string}
        offset: {type: integer, format: int64}
        path: {type: string}
        hash: {type: string}
        size: {type: integer}
    LostRanges:
      description: A page before the last may be empty.
      type: object
      required: [ranges]
      properties:
        ranges: {type: array, items: {$ref: "#/components/schemas/LostRange"}}
        next: {$ref: "#/components/schemas/FilePosition"}
    FsckRecord:
      description: One damaged metadata record.
      type: object
      required: [namespace, namespace_name, description]
      properties:
        namespace: {$ref: "#/components/schemas/NamespaceID"}
        namespace_name: {type: string}
        description: {type: string}
    FsckCopy:
      description: The location of one copy.
      type: object
      required: [node, domain]
      properties:
        node: {type: string}
        domain: {type: string}
    FsckRevision:
      description: Names a revision that contains a damaged block.
      type: object
      required: [namespace, namespace_name, path, file_id, revision]
      properties:
        namespace: {$ref: "#/components/schemas/NamespaceID"}
        namespace_name: {type: string}
        path: {type: string}
        file_id: {$ref: "#/components/schemas/FileID"}
        revision: {$ref: "#/components/schemas/Seq"}
    CacheGrantRequest:
      description: Names the blocks of a grant.
      type: object
      required: [blocks]
      properties:
        blocks:
          type: array
          items: {$ref: "#/components/schemas/BlockClaim"}
        fill:
          description: Requests a grant to store the blocks in a cache. Each block then needs its upload token.
          type: boolean
    CacheGrant:
      description: Lets its holder read blocks from an office cache, or store them there.
      type: object
      required: [token, keys, id_key, prefetch_key]
      properties:
        token: {type: string}
        id_key:
          description: The key, in hexadecimal, with which AES-256-CBC turns a hash of the namespace into a block's ID.
          type: string
        prefetch_key:
          description: The key, in hexadecimal, with which HMAC-SHA-256 signs the list of a prefetch.
          type: string
        keys:
          description: For each block, its AES-256-CTR key (32 bytes). Never send it to the cache.
          type: string
          format: byte
        cache_url:
          description: The office cache of the network from which the device connects, if that has one.
          type: string
    EncryptedBlockQuery:
      description: Selects blocks of a grant.
      type: object
      required: [blocks, indexes]
      properties:
        blocks:
          description: For each block that the token names, its ID (32 bytes) and its size (4 bytes).
          type: string
          format: byte
        indexes:
          type: array
          items: {type: integer}
    CacheVerifier:
      description: What an office cache needs to check grants. It is not secret.
      type: object
      required: [public_key, time]
      properties:
        public_key:
          description: An Ed25519 key.
          type: string
          format: byte
        time:
          description: The cluster's time, to which the expiry of a grant refers.
          type: string
          format: date-time
    Identity:
      description: "Describes the caller, and the cluster settings that a device needs."
      type: object
      required: [user, device, device_name, administrator, home_namespace, chunking, time]
      properties:
        user: {type: string}
        device:
          description: The device's ID.
          type: string
        device_name: {type: string}
        administrator: {type: boolean}
        home_namespace: {$ref: "#/components/schemas/NamespaceID"}
        device_namespace:
          description: Present if the device can use only that namespace.
          allOf: [{$ref: "#/components/schemas/NamespaceID"}]
        chunking: {$ref: "#/components/schemas/Chunking"}
        gateways:
          description: The URLs of the cluster's gateways, in order.
          type: array
          items: {type: string}
        time:
          description: The cluster's time, to which journal times and expiries refer.
          type: string
          format: date-time
        cache_url:
          description: The office cache of the network from which the device connects, if that has one.
          type: string
        cluster_id:
          description: Identifies the cluster, and stays the same through restores.
          type: string
        cluster_version:
          description: Selects the features that the cluster offers. It is 3 if absent.
          type: integer
    CreateNamespaceRequest:
      description: Names a new namespace. Names need not be unique. A blank or space-padded name, a control character and the form of an ID are refused.
      type: object
      required: [name]
      properties:
        name: {type: string}
    Namespace:
      description: Describes a namespace as its caller sees it. A home namespace is named after its user.
      type: object
      required: [id, name, role, seq, history_id]
      properties:
        id: {$ref: "#/components/schemas/NamespaceID"}
        name: {type: string}
        role: {$ref: "#/components/schemas/Role"}
        seq:
          description: The end of the journal.
          allOf: [{$ref: "#/components/schemas/Seq"}]
        history_id: {type: string}
        joined_at:
          description: In a list, when the caller became a member. Absent if that was before format version 2.
          type: string
          format: date-time
        first_commit_at:
          description: In a list, when the caller first committed as a member. Absent for the creator.
          type: string
          format: date-time
        creator: {type: boolean, description: "In a list, whether the caller created the namespace."}
        unavailable: {type: boolean, description: "In a partial list, the shard has no quorum, and the other fields may be out of date."}
        archived: {type: boolean, description: The namespace is read-only for every role.}
        renamed_at: {type: string, format: date-time, description: When the namespace got its name. Absent if that was at its creation.}
    NamespaceSummary:
      description: Describes a namespace without its content.
      type: object
      required: [id, name, seq, member_count, owners, archived, quota_bytes]
      properties:
        id: {$ref: "#/components/schemas/NamespaceID"}
        name: {type: string}
        seq: {$ref: "#/components/schemas/Seq"}
        changed_at: {type: string, format: date-time, description: The time of the last journal entry.}
        member_count: {type: integer, description: "It counts each group once, also a deleted one."}
        user_count: {type: integer, description: The users with a membership of their own.}
        owners: {type: array, description: At most three users., items: {type: string}}
        disabled_owners: {type: array, description: Those of `owners` who cannot sign in., items: {type: string}}
        groups: {type: array, description: Ordered by name., items: {$ref: "#/components/schemas/GroupMember"}}
        archived: {type: boolean}
        home: {type: boolean, description: The namespace belongs to the user whose name it has.}
        quota_bytes: {type: integer, format: int64, description: 0 without a quota.}
        stored_bytes: {type: integer, format: int64, description: The usage to which a quota applies. Absent if the namespace has never had one.}
    NamespaceSummaryPage:
      type: object
      required: [namespaces]
      properties:
        namespaces: {type: array, items: {$ref: "#/components/schemas/NamespaceSummary"}}
        next_page_token: {type: string}
    UpdateNamespaceRequest:
      description: Changes the fields that are present.
      type: object
      properties:
        name: {type: string}
        archived: {type: boolean}
        quota_bytes: {type: integer, format: int64, minimum: 0, description: 0 removes the quota.}
    Usage:
      description: Counts each distinct block of a namespace once.
      type: object
      required: [namespace, name, file_count, current_bytes, historical_bytes, total_bytes, quota_bytes]
      properties:
        namespace: {$ref: "#/components/schemas/NamespaceID"}
        name: {type: string}
        file_count: {type: integer, format: int64}
        current_bytes: {type: integer, format: int64, description: The blocks of the existing files.}
        historical_bytes: {type: integer, format: int64, description: The blocks that only earlier versions and deleted files use.}
        total_bytes: {type: integer, format: int64}
        quota_bytes: {type: integer, format: int64, description: 0 without a quota.}
    Version:
      description: Names the content that one revision gave a file.
      type: object
      required: [file_id, revision]
      properties:
        file_id: {$ref: "#/components/schemas/FileID"}
        revision: {$ref: "#/components/schemas/Seq"}
    PurgeSupersededRequest:
      type: object
      required: [versions, before, history_id, confirm]
      properties:
        versions: {type: array, maxItems: 256, items: {$ref: "#/components/schemas/Version"}}
        before: {type: string, format: date-time, description: A version that was superseded later is skipped.}
        history_id: {type: string, description: That of the list from which the versions come.}
        confirm: {type: boolean, description: Must be true.}
    PurgeSupersededResult:
      type: object
      required: [purged, has_more]
      properties:
        purged: {type: array, items: {$ref: "#/components/schemas/Version"}}
        has_more: {type: boolean, description: The request has reached its bound. Repeat it with a new idempotency key.}
    NamespaceList:
      description: Holds every namespace of which the caller is a member.
      type: object
      required: [namespaces]
      properties:
        namespaces: {type: array, items: {$ref: "#/components/schemas/Namespace"}}
        stale: {type: boolean, description: "With `partial`, some shard has no quorum."}
        incomplete: {type: boolean, description: "With `partial`, no replica of some shard answered, so its namespaces are absent."}
    SetMemberRequest:
      description: "Without `role`, a member keeps the current role and another user becomes an editor."
      type: object
      properties:
        user: {type: string, description: "If present, it must equal the user in the path."}
        role: {$ref: "#/components/schemas/Role"}
        expected_role:
          type: string
          enum: [owner, editor, viewer, none]
          description: "Requires `role`. The reply is 409 unless this is the user's current role; `none` means no member."
        lifetime_s:
          type: integer
          format: int64
          minimum: 0
          maximum: 315360000
          description: "The membership ends after this many seconds. 0 removes an expiry, and without the field it is kept. An owner's cannot expire."
    Member:
      description: "One user's role in a namespace. Changing it takes no `seq`."
      type: object
      required: [role]
      properties:
        user: {type: string}
        role: {$ref: "#/components/schemas/Role"}
        expires_at: {type: string, format: date-time, description: Present if the membership expires.}
        disabled: {type: boolean, description: "In a list, the user cannot sign in."}
    GroupMember:
      description: The role that every user of a group has in a namespace.
      type: object
      required: [id, name, role]
      properties:
        member_count: {type: integer, description: "In a summary, the size of the group."}
        id: {$ref: "#/components/schemas/GroupID"}
        name: {type: string}
        role: {$ref: "#/components/schemas/Role"}
        expires_at: {type: string, format: date-time, description: Present if the membership expires.}
    UserGroup:
      description: A set of users that can be a member of namespaces.
      type: object
      required: [id, name, member_count, created_at]
      properties:
        id: {$ref: "#/components/schemas/GroupID"}
        name: {type: string}
        member_count: {type: integer}
        created_at: {type: string, format: date-time}
    GroupList:
      type: object
      required: [groups, has_more]
      properties:
        groups: {type: array, items: {$ref: "#/components/schemas/UserGroup"}}
        has_more: {type: boolean}
    GroupRequest:
      type: object
      required: [name]
      properties:
        name: {type: string}
    GroupUsersRequest:
      type: object
      required: [users]
      properties:
        users: {type: array, minItems: 1, items: {type: string}}
    GroupUserList:
      type: object
      required: [users, has_more]
      properties:
        users: {type: array, items: {type: string}}
        has_more: {type: boolean}
    MemberList:
      description: "Holds every member of a namespace, ordered by user."
      type: object
      required: [members]
      properties:
        members: {type: array, items: {$ref: "#/components/schemas/Member"}}
        groups: {type: array, description: "Ordered by name. `members` does not repeat their users.", items: {$ref: "#/components/schemas/GroupMember"}}
    Problem:
      description: "The body of every error response (RFC 9457), and the error type of the SDK."
      type: object
      required: [status, title, code, detail]
      properties:
        status: {type: integer}
        title: {type: string}
        code: {$ref: "#/components/schemas/Code"}
        detail: {type: string}
        current_revision:
          description: "Accompanies `conflict`. It is 0 if the target does not exist."
          allOf: [{$ref: "#/components/schemas/Seq"}]
        operation_index:
          description: The first operation of a commit that was refused.
          type: integer
        missing_blocks:
          description: "`missing_blocks` and `missing_pages` accompany `missing_blocks`."
          type: array
          items: {$ref: "#/components/schemas/Hash"}
        file_ids:
          description: "Accompanies `invalid_state` for a purge of a path that several files have had."
          type: array
          items: {$ref: "#/components/schemas/FileID"}
        missing_pages: {type: array, items: {$ref: "#/components/schemas/Hash"}}
        lock:
          description: "Accompanies `locked`."
          allOf: [{$ref: "#/components/schemas/Lock"}]
    CreateUserRequest:
      description: The body of POST /v1/users.
      type: object
      required: [name]
      properties:
        name: {type: string}
        is_administrator: {type: boolean}
    UpdateUserRequest:
      description: "The body of PATCH /v1/users/{name}. An omitted field keeps its value."
      type: object
      properties:
        is_administrator: {type: boolean}
        is_disabled: {type: boolean}
        unlink_oidc: {type: boolean, description: Lets the next OpenID Connect subject with the user's name sign in as the user.}
    User:
      description: An account. Its name is immutable.
      type: object
      required: [name, is_administrator, is_disabled, home_namespace, created_at]
      properties:
        name: {type: string}
        is_administrator: {type: boolean}
        is_disabled: {type: boolean}
        home_namespace: {$ref: "#/components/schemas/NamespaceID"}
        created_at: {type: string, format: date-time}
    UserList:
      description: "One page of GET /v1/users, ordered by name."
      type: object
      required: [users, has_more]
      properties:
        users: {type: array, items: {$ref: "#/components/schemas/User"}}
        has_more: {type: boolean}
    BackupRevocations:
      description: The revocations and purges that a restore repeats. Each element is opaque.
      type: object
      required: [revocations]
      properties:
        revocations: {type: array, items: {type: object}}
        is_incomplete: {type: boolean, description: "Too few storage nodes have answered, so revocations may be missing."}
    CreateDeviceRequest:
      description: "The body of POST /v1/users/{name}/devices."
      type: object
      required: [name]
      properties:
        name: {type: string}
        backup: {type: boolean, description: Restricts the device of an administrator to the endpoints under /v1/cluster/backup. Needs cluster version 4.}
        namespace:
          description: Restricts the device to the files of one namespace, of which the user is a member. Needs cluster version 4.
          allOf: [{$ref: "#/components/schemas/NamespaceID"}]
    Device:
      description: A client with its own revocable token.
      type: object
      required: [id, user, name, created_at]
      properties:
        id: {type: string}
        expires_at: {type: string, format: date-time, description: Present for a browser session.}
        backup: {type: boolean, description: Present for a device that can only read backups.}
        namespace:
          description: Present if the device can use only that namespace.
          allOf: [{$ref: "#/components/schemas/NamespaceID"}]
        last_used_at: {type: string, format: date-time, description: "Up to 15 minutes before the last request. Absent if no use has been recorded."}
        user: {type: string}
        name: {type: string}
        created_at: {type: string, format: date-time}
        token:
          description: Present only in the reply that creates the device.
          type: string
    DeviceList:
      description: "The reply to GET /v1/users/{name}/devices, oldest first."
      type: object
      required: [devices]
      properties:
        devices: {type: array, items: {$ref: "#/components/schemas/Device"}}
    CreateInvitationRequest:
      description: The lifetime is at most 30 days.
      type: object
      properties:
        lifetime_s: {type: integer, format: int64, minimum: 0, description: Seconds until it expires. The default is 7 days.}
    Invitation:
      description: Lets its holder create one device or session.
      type: object
      required: [user, code, expires_at]
      properties:
        user: {type: string}
        code: {type: string}
        expires_at: {type: string, format: date-time}
    SignInMethods:
      description: The methods besides invitations.
      type: object
      required: [oidc]
      properties:
        oidc: {type: boolean}
    SignInRequest:
      description: An invitation and the name of the new device.
      type: object
      required: [user, code, device_name]
      properties:
        user: {type: string}
        code: {type: string}
        device_name: {type: string}
    CreateShareLinkRequest:
      description: An empty path is the root. The lifetime is at most `sharing.max_link_lifetime`. `file_id` takes precedence over `path`.
      type: object
      properties:
        path: {type: string}
        file_id: {$ref: "#/components/schemas/FileID"}
        lifetime_s: {type: integer, format: int64, minimum: 0, description: Seconds until it expires. The default is 7 days.}
        label: {type: string, description: At most 100 bytes. Members and the link's holder see it.}
        password: {type: string, format: password, minLength: 8}
        upload: {type: boolean, description: "The link adds files to a directory, and reads nothing."}
        upload_limit_bytes: {type: integer, format: int64, description: The total size of those files. The default is 100 GB.}
    UnlockLinkRequest:
      description: The password of a link.
      type: object
      required: [password]
      properties:
        password: {type: string, format: password}
    LinkKey:
      description: Proves the password for as long as the link works. It is empty for a link without one.
      type: object
      required: [key]
      properties:
        key: {type: string}
    UploadLinkInfo:
      description: What an upload link reveals.
      type: object
      required: [id, expires_at, limit_bytes, block_size]
      properties:
        id: {type: string}
        label: {type: string}
        expires_at: {type: string, format: date-time}
        limit_bytes: {type: integer, format: int64}
        block_size: {type: integer}
    LinkUploadCheck:
      description: A file that is about to be sent.
      type: object
      required: [name, size]
      properties:
        name: {type: string}
        sender: {type: string}
        file_set: {type: string}
        size: {type: integer, format: int64}
    LinkPage:
      description: A staged page.
      type: object
      required: [page]
      properties:
        page: {type: string, description: Opaque.}
    LinkCommitRequest:
      description: A file with at most one of blocks and pages. Its revision has the device `link:ID:LABEL:SENDER`.
      type: object
      required: [name]
      properties:
        name: {type: string, description: "One name, without a leading dot, a backslash or a control character."}
        sender: {type: string, description: The unverified name that members see. At most 100 bytes.}
        file_set:
          description: >-
            An ID that files share if they are valid only together, as a database and its log are. A file gets a name that makes it
            the companion of another only if both have the same ID. At most 32 ASCII letters, digits and hyphens.
          type: string
        blocks: {type: array, items: {$ref: "#/components/schemas/BlockClaim"}}
        pages: {type: array, items: {type: string}}
    ShareLink:
      description: A read-only link or an upload link. It follows its file across moves. For a deleted file, path is the path at creation.
      type: object
      required: [id, user, file_id, path, created_at, expires_at]
      properties:
        id: {type: string}
        user: {type: string}
        file_id: {$ref: "#/components/schemas/FileID"}
        path: {type: string}
        created_at: {type: string, format: date-time}
        expires_at: {type: string, format: date-time}
        label: {type: string}
        has_password: {type: boolean}
        upload_limit_bytes: {type: integer, format: int64, description: Present only for an upload link.}
        inactive_reason: {type: string, description: Why the link does not work now. Absent if it works.}
        token: {type: string, description: Present only in the reply that creates it.}
    ShareLinkList:
      description: Oldest first.
      type: object
      required: [links]
      properties:
        links: {type: array, items: {$ref: "#/components/schemas/ShareLink"}}
    SharedFile:
      description: What a link reveals about an entry.
      type: object
      required: [file_id, name, kind, size]
      properties:
        file_id: {$ref: "#/components/schemas/FileID"}
        name: {type: string}
        kind: {$ref: "#/components/schemas/Kind"}
        size: {type: integer, format: int64}
        time: {type: string, format: date-time}
    SharedListing:
      description: An entry and one page of its children.
      type: object
      required: [name, expires_at, file, children]
      properties:
        name: {type: string}
        expires_at: {type: string, format: date-time}
        label: {type: string}
        file: {$ref: "#/components/schemas/SharedFile"}
        children: {type: array, items: {$ref: "#/components/schemas/SharedFile"}}
        next_page_token: {type: string}
    SaveLatency:
      description: The saves of one gateway in the last minute. Each percentile is the upper bound of its histogram bucket.
      type: object
      required: [save_count, p50_ms, p99_ms]
      properties:
        save_count: {type: integer, format: int64}
        p50_ms: {type: number}
        p99_ms: {type: number}
    AuditEvent:
      description: "Records a change of sharing, a purge, a broken lock or an administrative action."
      type: object
      required: [seq, time, user, device, action, target, detail]
      properties:
        seq: {type: integer, format: int64}
        time: {type: string, format: date-time}
        user: {type: string}
        device: {type: string}
        action: {type: string}
        target: {type: string}
        detail: {type: string}
    AuditPage:
      description: "One page of GET /v1/audit, oldest first."
      type: object
      required: [events, has_more]
      properties:
        last_seq: {type: integer, format: int64, description: The seq of the newest event of the log.}
        previous_seq: {type: integer, format: int64, description: The seq of the newest event that precedes the page. Seqs skip a range after a restore or a forced recovery.}
        events: {type: array, items: {$ref: "#/components/schemas/AuditEvent"}}
        has_more: {type: boolean}
    Ref:
      description: Identifies one block.
      type: object
      required: [hash, size]
      properties:
        hash: {$ref: "#/components/schemas/Hash"}
        size: {type: integer}
    Chunking:
      description: The cluster's rule for splitting files. Other block boundaries are accepted, but deduplicate less.
      type: object
      required: [chunker, block_size]
      properties:
        chunker: {type: string, enum: [fixed, content-defined]}
        block_size: {type: integer}
