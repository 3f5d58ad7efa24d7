// @ts-check
// All entries of one directory, sorted in the browser, because the server orders names by their bytes.
// A directory of several pages is read once, in the background, and then follows the journal.

/** @import {FileInfo, Namespace} from './types.js' */

import {readNamespace} from './api.js';
import {compareNames, describeAuthor, getBaseName} from './format.js';

const FIRST_PAGE_LENGTH = 1000;
const PAGE_LENGTH = 10_000;
const MAX_ENTRY_COUNT = 200_000;
const NON_REVISION_OPS = ['lock', 'unlock', 'break_lock', 'resolve'];

/**
 * An entry has no path, which would change with each move of an ancestor.
 * @typedef {Pick<FileInfo, 'file_id' | 'kind' | 'size' | 'revision' | 'time' | 'conflict_of'> & {name: string, author: string, timeMs: number}} Entry
 */
/** @typedef {{column: string, isDescending: boolean}} SortOrder */

/** @type {Record<string, (left: Entry, right: Entry) => number>} */
const COMPARATORS = {
  Name: (left, right) => compareNames(left.name, right.name) || left.file_id - right.file_id,
  Size: (left, right) => left.size - right.size,
  Modified: (left, right) => left.timeMs - right.timeMs,
  By: (left, right) => left.author === right.author ? 0 : compareNames(left.author, right.author),
};

/** @type {(file: FileInfo) => Entry} */
const createEntry = ({file_id, path, kind, size, revision, user, device, time, conflict_of}) =>
  ({file_id, name: getBaseName(path), kind, size, revision, author: describeAuthor({user, device}), time, timeMs: Date.parse(time), conflict_of});

/**
 * Directories come first in both directions, and names break ties.
 * @type {(order: SortOrder) => (left: Entry, right: Entry) => number}
 */
const createComparator = ({column, isDescending}) => (left, right) => Number(right.kind === 'directory') - Number(left.kind === 'directory') ||
  (isDescending ? -1 : 1) * (COMPARATORS[column](left, right) || COMPARATORS.Name(left, right));

export class DirectoryListing {
  /** @type {Entry[]} The entries as of seq. */
  entries = [];
  seq = 0;
  /** @type {string | undefined} It is set while entries is incomplete. */
  #pageToken;
  #followsJournal = false;
  #isReadingPages = false;
  /** @type {string | undefined} The encoded order that entries has. */
  #sortKey;
  /** @type {Promise<unknown>} */
  #lastUpdate = Promise.resolve();

  /**
   * @param {Namespace} namespace
   * @param {AbortSignal} signal
   * @param {(error?: Error) => void} onProgress It is called after each page that is read in the background, or its failure.
   */
  constructor(namespace, signal, onProgress) {
    this.namespace = namespace;
    this.signal = signal;
    this.onProgress = onProgress;
  }

  get isTruncated() { return Boolean(this.#pageToken) && this.entries.length >= MAX_ENTRY_COUNT; }

  get isLoading() { return Boolean(this.#pageToken) && this.entries.length < MAX_ENTRY_COUNT; }

  /**
   * Brings entries up to date, unless pages are still being read. Calls run one at a time.
   * @param {number} directoryID
   */
  update(directoryID) {
    const update = this.#lastUpdate.then(async () => {
      if (!this.isLoading && !(this.#followsJournal && await this.#applyJournal(directoryID))) await this.#readFirstPage(directoryID);
      if (this.isLoading && !this.#isReadingPages) this.#readRemainingPages(directoryID);
    });
    this.#lastUpdate = update.catch(() => {});
    return update;
  }

  /** @param {SortOrder} order */
  sort(order) {
    const sortKey = JSON.stringify(order);
    if (sortKey !== this.#sortKey) this.entries.sort(createComparator(order));
    this.#sortKey = sortKey;
  }

  /** @param {number} file_id */
  async #readFirstPage(file_id) {
    const page = await readNamespace(this.namespace, 'children', {file_id, limit: FIRST_PAGE_LENGTH});
    this.entries = (page.files ?? []).map(createEntry);
    this.seq = page.seq;
    this.#pageToken = page.next_page_token;
    this.#followsJournal = Boolean(this.#pageToken);
    this.#sortKey = undefined;
  }

  /**
   * The entries are sorted only after the last page, so that the displayed rows move once. The next update continues after a failure.
   * @param {number} file_id
   */
  async #readRemainingPages(file_id) {
    this.#isReadingPages = true;
    try {
      while (this.isLoading && !this.signal.aborted) {
        const page = await readNamespace(this.namespace, 'children', {file_id, limit: PAGE_LENGTH, page_token: this.#pageToken});
        this.entries.push(...(page.files ?? []).map(createEntry));
        this.#pageToken = page.next_page_token;
        if (!this.isLoading) this.#sortKey = undefined;
        this.onProgress();
      }
    } catch (error) {
      this.onProgress(/** @type {Error} */ (error));
    }
    this.#isReadingPages = false;
  }

  /**
   * Returns false if the directory must be read again: after its own undeletion or move, or a purge.
   * @param {number} directoryID
   */
  async #applyJournal(directoryID) {
    /** @type {Map<number, Entry | null>} The last state of each changed entry, or null if it is not in the directory. */
    const changedEntries = new Map();
    let {seq} = this;
    for (let hasMore = true; hasMore;) {
      const page = await readNamespace(this.namespace, 'journal', {after: seq, history_id: this.namespace.history_id});
      for (const {seq: revision, user, device, time, changes} of page.entries) {
        for (const change of changes) {
          if (NON_REVISION_OPS.includes(change.op)) continue;
          if (change.op === 'purge' || change.file_id === directoryID) return false;
          const isChild = change.op !== 'delete' && change.parent_id === directoryID;
          changedEntries.set(change.file_id, isChild ? createEntry({...change, revision, user, device, time}) : null);
        }
        seq = revision;
      }
      hasMore = page.has_more;
    }
    const addedEntries = [...changedEntries.values()].filter((entry) => entry !== null);
    if (changedEntries.size > 0) this.entries = this.entries.filter(({file_id}) => !changedEntries.has(file_id)).concat(addedEntries);
    if (addedEntries.length > 0) this.#sortKey = undefined;
    this.seq = seq;
    return true;
  }
}
