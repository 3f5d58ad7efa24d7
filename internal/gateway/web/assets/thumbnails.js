// @ts-check
// Thumbnails, which replace the icons of the rows that are in the viewport.

/** @import {Entry} from './directory-listing.js' */
/** @import {Namespace} from './types.js' */

import {formatNamespaceURL} from './api.js';
import {createElement} from './dom.js';

const SOURCE_PATTERN = /\.(bmp|gif|jpe?g|png|tiff?|webp)$/i;
const ICON_EDGE_PIXELS = 128;
// HTTP/1.1 has six connections for everything that the page does.
const MAX_CONCURRENT_LOADS = 3;

/** @type {(namespace: Namespace, file: {file_id: number, revision: number}, edgePixels: number) => string} */
export const formatThumbnailURL = (namespace, {file_id, revision}, edgePixels) => formatNamespaceURL(namespace, 'thumbnail', {file_id, revision, size: edgePixels});

/**
 * Returns a function that replaces icon with the thumbnail of file once it is visible. If that fails, the icon stays.
 * @param {Namespace} namespace
 * @param {AbortSignal} signal
 */
export function createThumbnailLoader(namespace, signal) {
  /** @type {WeakMap<Element, string>} */
  const urlByIcon = new WeakMap();
  /** @type {Set<Element>} An icon leaves the queue when it leaves the viewport, so fast scrolling requests little. */
  const queue = new Set();
  let activeCount = 0;
  const observer = new IntersectionObserver((changes) => {
    for (const {target, isIntersecting} of changes) queue[isIntersecting && urlByIcon.has(target) ? 'add' : 'delete'](target);
    while (activeCount < MAX_CONCURRENT_LOADS && queue.size > 0 && !signal.aborted) drainQueue();
  }, {rootMargin: '100px'});
  signal.addEventListener('abort', () => observer.disconnect());

  async function drainQueue() {
    activeCount++;
    for (const icon of queue) {
      if (signal.aborted) break;
      queue.delete(icon);
      observer.unobserve(icon);
      const image = createElement('img.thumbnail', {src: urlByIcon.get(icon), alt: ''});
      urlByIcon.delete(icon);
      await image.decode().then(() => icon.replaceWith(image), () => {});
    }
    activeCount--;
  }

  return (/** @type {Element} */ icon, /** @type {Entry} */ file) => {
    if (file.kind !== 'file' || file.size === 0 || !SOURCE_PATTERN.test(file.name)) return;
    urlByIcon.set(icon, formatThumbnailURL(namespace, file, ICON_EDGE_PIXELS));
    observer.observe(icon);
  };
}
