// The HTTP API, authenticated by the session cookie.

import {encodePath} from './format.js';

const MAX_ATTEMPTS = 8;
const RETRY_DELAY_MS = 1000;

/**
 * identity is the reply to GET /v1/me, or null before sign-in.
 * @type {{identity: any}}
 */
export const session = {identity: null};

/** An error response. A network failure has status 0. */
export class Problem extends Error {
  constructor(status, body) {
    super(body?.detail ?? (status ? `The server answered with status ${status}.` : 'The server is unreachable.'));
    this.status = status;
    this.code = body?.code;
    this.operationIndex = body?.operation_index;
    /** Whether an attempt of the request may have been applied. */
    this.isOutcomeUnknown = false;
  }
}

export const isRetryable = (error) => error.status === 0 || error.status === 429 || (error.status >= 500 && error.code !== 'storage_full');

export const sleep = (milliseconds) => new Promise((resolve) => setTimeout(resolve, milliseconds));

/** Appends the non-empty parameters to path as a query. */
export function formatURL(path, parameters) {
  const query = String(new URLSearchParams(Object.entries(parameters).filter(([, value]) => value)));
  return query ? `${path}?${query}` : path;
}

export const formatNamespaceURL = (namespace, suffix, parameters = {}) => formatURL(`/v1/namespaces/${namespace.id}/${encodePath(suffix)}`, parameters);

export const formatUserURL = (user, suffix = '') => `/v1/users/${encodeURIComponent(user)}${suffix}`;

/** Calls send(headers) until it has a definite outcome. All attempts share one idempotency key. */
export async function sendWithRetries(send) {
  const headers = {'Idempotency-Key': crypto.randomUUID()};
  if (session.identity) headers['Tessera-Session'] = session.identity.device;
  let isOutcomeUnknown = false;
  for (let attempt = 1; ; attempt++) {
    try {
      return await send(headers);
    } catch (error) {
      if (error.status === 401 && session.identity) dispatchEvent(new Event('session-changed'));
      isOutcomeUnknown ||= isRetryable(error) && error.status !== 429;
      if (error instanceof Problem) error.isOutcomeUnknown = isOutcomeUnknown;
      if (!isRetryable(error) || attempt === MAX_ATTEMPTS) throw error;
      await sleep(RETRY_DELAY_MS * (1 + Math.random()));
    }
  }
}

/** Sends body as JSON and returns the decoded response, or throws a Problem. */
export function sendRequest(method, url, body, extraHeaders) {
  return sendWithRetries(async (headers) => {
    let response, result;
    try {
      response = await fetch(url, {method, headers: {'Content-Type': 'application/json', ...headers, ...extraHeaders}, body: JSON.stringify(body)});
      result = response.headers.get('Content-Type')?.includes('json') ? await response.json() : null;
    } catch {
      throw new Problem(0);
    }
    if (!response.ok) throw new Problem(response.status, result);
    if (!result && response.status !== 204) throw new Problem(0); // A proxy has answered with a page of its own.
    return result;
  });
}

/** Makes one attempt to send the bytes in body. It uses XMLHttpRequest, because fetch reports no upload progress. */
export function sendWithProgress(method, url, body, headers, onProgress, signal) {
  return new Promise((resolve, reject) => {
    signal?.throwIfAborted();
    const request = new XMLHttpRequest();
    const abortRequest = () => request.abort();
    request.open(method, url);
    for (const [name, value] of Object.entries(headers)) request.setRequestHeader(name, value);
    request.responseType = 'json';
    request.upload.onprogress = (event) => onProgress(event.loaded);
    request.onload = () => {
      if (request.status >= 300) reject(new Problem(request.status, request.response));
      else if (request.response) resolve(request.response);
      else reject(new Problem(0)); // A proxy has answered with a page of its own.
    };
    request.onerror = () => reject(new Problem(0));
    request.onabort = () => reject(signal?.reason ?? new Problem(0));
    request.onloadend = () => signal?.removeEventListener('abort', abortRequest);
    signal?.addEventListener('abort', abortRequest);
    request.send(body);
  });
}

export const readNamespace = (namespace, suffix, parameters) => sendRequest('GET', formatNamespaceURL(namespace, suffix, parameters));

/** Resolves to the entry that parameters select, or to null if it is absent or purged. */
export const findEntry = (namespace, parameters) =>
  readNamespace(namespace, 'stat', parameters).catch((error) => ['not_found', 'purged'].includes(error.code) ? null : Promise.reject(error));

/** Resolves to the end of the journal, so that several reads can describe one state. */
export const readSeq = async (namespace) => (await sendRequest('GET', `/v1/namespaces/${namespace.id}`)).seq;

export const commitOperations = (namespace, operations) =>
  sendRequest('POST', formatNamespaceURL(namespace, 'commits'), {operations, history_id: namespace.history_id});

/** Returns an operation that conflicts if file, which was listed at file.seq, has changed since. */
export const createOperation = (op, file, fields) =>
  ({op, file_id: file.file_id, base_revision: file.kind === 'directory' ? file.seq : file.revision, ...fields});

/** Reads pages until it has count files. readPage takes the paging parameters and returns a Listing. */
export async function readListing(count, readPage) {
  const items = [];
  let page;
  do {
    page = await readPage({limit: count - items.length, page_token: page?.next_page_token});
    items.push(...page.files ?? []);
  } while (page.next_page_token && items.length < count);
  return {items, seq: page.seq, hasMore: Boolean(page.next_page_token)};
}
