// @ts-check
// ZIP downloads by members. Each names its seq, so that the revisions of its files become the bases of later uploads.

/** @import {Archive} from './bases.js' */
/** @import {DirectoryResolver, Namespace} from './types.js' */

import {formatNamespaceURL, readNamespace, readSeq, session} from './api.js';
import {recordArchive} from './bases.js';
import {createArchiveLink, createElement, showError} from './dom.js';

// Proxies commonly refuse a request line of more than 8 kB.
const MAX_URL_LENGTH = 7000;

/** @type {(namespace: Namespace, directoryID: number, archive: Archive) => void} */
export function downloadArchive(namespace, file_id, archive) {
  const href = formatNamespaceURL(namespace, 'archive', {file_id, seq: archive.seq, children: archive.children});
  if (href.length > MAX_URL_LENGTH) throw new Error('This selection has too many separate entries for one download. Select fewer, or download the whole folder.');
  recordArchive(session.identity.user, namespace, archive);
  createElement('a', {href, download: ''}).click();
}

/**
 * Returns a link that downloads a directory as of the click.
 * @param {Namespace} namespace
 * @param {object} selector The parameters that name the directory in the link's address.
 * @param {DirectoryResolver} resolveDirectory
 */
export function createDirectoryDownloadLink(namespace, selector, resolveDirectory) {
  async function downloadDirectory() {
    const [file_id, seq] = await Promise.all([resolveDirectory(), readSeq(namespace)]);
    downloadArchive(namespace, file_id, {path: (await readNamespace(namespace, 'stat', {file_id, revision: seq})).path, seq});
  }
  const link = createArchiveLink(formatNamespaceURL(namespace, 'archive', selector));
  link.addEventListener('click', (/** @type {Event} */ event) => {
    event.preventDefault();
    downloadDirectory().catch(showError);
  });
  return link;
}
