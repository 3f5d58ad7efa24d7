// @ts-check
// Types of the HTTP API and of the upload queue. The browser never loads this module.

/**
 * @typedef {object} Namespace
 * @property {string} id
 * @property {string} history_id
 * @property {'viewer' | 'editor' | 'owner'} role
 */

/**
 * @typedef {object} FileInfo
 * @property {number} file_id
 * @property {number} parent_id
 * @property {string} path
 * @property {'file' | 'directory' | 'symlink'} kind
 * @property {number} size
 * @property {number} revision
 * @property {string} user
 * @property {string} device
 * @property {string} time
 * @property {string} [content_id]
 * @property {string} [target]
 * @property {number} [conflict_of]
 * @property {string} [op]
 */

/** @typedef {FileInfo & {seq: number}} ListedFile An entry with the seq at which its path is valid. */

/**
 * A conflict copy with its original, or a supersession mark: the current entry with the revision that a save replaced.
 * @typedef {{kind?: 'copy' | 'superseded', copy: FileInfo, original: FileInfo, document: string, superseded_seq?: number}} Conflict
 */

/** @typedef {Record<string, unknown>} Operation */

/** @typedef {() => Promise<number>} DirectoryResolver Returns the file ID of a directory, which survives a rename. */

/** @typedef {{user: string, device: string, device_name: string, chunking: {block_size: number}}} Identity */

/** @typedef {{hash: string, size: number, token: string}} BlockClaim */

/** @typedef {{blocks: BlockClaim[]} | {pages: string[]}} BlockList */

/** @typedef {Uint8Array | BlockList} Content A file's bytes, or its uploaded blocks. */

/**
 * @typedef {object} Transfer The resumable upload of the blocks of one file.
 * @property {File} content
 * @property {string} destinationKey Identifies the user and the namespace or link for which block tokens are valid.
 * @property {number} blockSize
 * @property {(suffix: 'blocks' | 'pages') => string} formatURL
 * @property {AbortSignal} signal
 * @property {(byteCount: number) => void} onProgress
 * @property {BlockClaim[][]} [uploadedBatches] A retry does not send them again.
 */

/**
 * @typedef {object} Upload
 * @property {Namespace} namespace
 * @property {Identity} identity The session under which it is saved.
 * @property {DirectoryResolver} resolveDirectory
 * @property {File} content
 * @property {AbortSignal} signal
 * @property {(byteCount: number) => void} onProgress
 * @property {{wasLastNameFree?: boolean, uploadsByName?: Map<string, any>}} selection It is shared by the uploads of one drop or pick.
 * @property {Content} [preparedContent]
 * @property {Transfer} [transfer]
 * @property {SaveRequest} [unansweredRequest] It may have been applied, so a retry repeats it under its key.
 * @property {string} [lastRefusal] The reason for the last conflict or lock.
 * @property {boolean} [wasLocked] Whether that reason is a lock.
 */

/**
 * @typedef {object} PutRequest
 * @property {string} name
 * @property {{parent_id?: number, file_id?: number, conflict_of?: number}} parameters
 * @property {number} [baseRevision]
 */

/** @typedef {{puts: PutRequest[], idempotencyKey?: string}} SaveRequest One commit, with a put for each upload of a group. */

/** @typedef {'Keep both' | 'Replace' | 'Skip'} Choice */

/** @typedef {'saved' | 'identical' | 'conflict' | 'locked' | 'skipped'} Outcome */

export {};
