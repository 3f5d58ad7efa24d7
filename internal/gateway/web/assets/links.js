// Share links: their management, and the page that a recipient sees.

import {formatNamespaceURL, formatURL, readNamespace, sendRequest, session} from './api.js';
import {openForm, showSecretLink} from './dialogs.js';
import {createArchiveLink, createBadge, createBrand, createBreadcrumbs, createButton, createElement, createField, createFileLabel, createHeading, createHint, createRow, createSelect} from './dom.js';
import {encodePath, formatSize, formatTime, getBaseName, joinPath} from './format.js';
import {formatSharedURL} from './link-password.js';
import {readDirectory} from './listings.js';
import {createPreview} from './preview.js';
import {createTable} from './table.js';

const DAY_SECONDS = 24 * 3600;
const LIFETIMES = [[3600, '1 hour'], [DAY_SECONDS, '1 day'], ...[7, 30, 90].map((dayCount) => [dayCount * DAY_SECONDS, `${dayCount} days`])];
const UPLOAD_LIMITS = [1e9, 10e9, 100e9, 1e12, 10e12].map((byteCount) => [byteCount, formatSize(byteCount)]);
const ACCESS_KINDS = [['read', 'View and download'], ['upload', 'Only upload files']];
const MAX_LABEL_BYTES = 100;

/** The attribute maxlength counts characters, and the server's limit counts bytes of UTF-8. */
function checkLabelLength({target}) {
  const {read} = new TextEncoder().encodeInto(target.value, new Uint8Array(MAX_LABEL_BYTES));
  target.setCustomValidity(read < target.value.length ? `Only the first ${read} characters of this label fit. Shorten it.` : '');
}

export function openShareForm(namespace, {file_id, path, kind}) {
  const limitField = createElement('label', {hidden: true}, 'Total size of the uploads', createSelect({name: 'limit'}, UPLOAD_LIMITS, 100e9));
  const selectAccess = (event) => { limitField.hidden = event.target.value !== 'upload'; };
  const fields = [
    kind === 'directory' && [createElement('label', {}, 'People with the link can', createSelect({name: 'access', onchange: selectAccess}, ACCESS_KINDS, 'read')), limitField],
    createElement('label', {}, 'Expires after', createSelect({name: 'lifetime'}, LIFETIMES, 7 * DAY_SECONDS)),
    createField('Label (optional; they see it too)', 'label', {required: false, maxlength: MAX_LABEL_BYTES, oninput: checkLabelLength, autocapitalize: 'sentences'}),
    createField('Password (optional; at least 8 characters)', 'password', {required: false, minlength: 8, spellcheck: 'false'}),
  ];
  openForm(`Share ${getBaseName(path)}`, fields, 'Create link', async ({access, limit, lifetime, label, password}) => {
    const isUpload = access === 'upload';
    const link = await sendRequest('POST', formatNamespaceURL(namespace, 'links'),
      {file_id, lifetime_s: Number(lifetime), ...label && {label}, ...password && {password}, ...isUpload && {upload: true, upload_limit_bytes: Number(limit)}});
    const hint = `Anyone with this link${password && ' and its password'} can ${isUpload ? 'add files to' : 'read'} ${link.path} until ${formatTime(link.expires_at)}.`;
    showSecretLink(isUpload ? 'Upload link' : 'Read-only link', `#/${isUpload ? 'upload' : 'shared'}/${link.token}`, hint);
  });
}

export function createLinksView({namespace}) {
  const revokeLink = (link) => sendRequest('DELETE', formatNamespaceURL(namespace, `links/${link.id}`)).then(table.refresh);
  const table = createTable({
    headings: ['Shared path', 'Created by', 'Expires', ''],
    emptyText: 'No share links. Open the details of a file or folder to create one.',
    load: async () => ({items: (await readNamespace(namespace, 'links')).links}),
    getID: (link) => link.id,
    renderCells: (link) => [
      [
        createRow(link.path || 'All files', link.upload_limit_bytes && createBadge(`Uploads up to ${formatSize(link.upload_limit_bytes)}`),
          link.has_password && createBadge('Password'), link.inactive_reason && createBadge('Not working', 'error')),
        link.label && createHint(link.label),
        link.inactive_reason && createHint(`Because ${link.inactive_reason}.`),
      ],
      link.user,
      formatTime(link.expires_at),
      createRow((namespace.role === 'owner' || link.user === session.identity.user) && createButton('Revoke', () => revokeLink(link), 'danger')),
    ],
  });
  return {content: [table.element], refresh: table.refresh};
}

/** Reloads player at its position when file has been saved again or renamed. A link serves only the current revision, whose offsets differ. */
function followRevisions(player, file, formatListingURL, formatPreviewURL) {
  let position = 0;
  async function reloadIfChanged({type}) {
    if (type === 'seeking' || type === 'waiting') position = player.currentTime; // A failed read may skip to the end.
    const current = await sendRequest('GET', formatListingURL(file)).catch((error) => {
      if (error.status === 404 && type === 'error') dispatchEvent(new Event('route-invalidated'));
    });
    if (!current || current.file.time === file.time) return;
    file = current.file;
    container.replaceChildren(player); // An error has replaced it with a message.
    player.autoplay = !player.paused;
    player.src = formatPreviewURL(current.file);
    player.currentTime = position;
  }
  const container = player.parentElement;
  player.addEventListener('timeupdate', () => { if (player.readyState && !player.ended) position = player.currentTime; });
  for (const type of ['seeking', 'waiting', 'ended', 'error']) player.addEventListener(type, reloadIfChanged);
}

export async function createSharedPage([token, ...names]) {
  const path = joinPath(...names);
  const url = formatSharedURL(token);
  const rootRoute = `#/shared/${encodeURIComponent(token)}`;
  const entry = await sendRequest('GET', formatURL(url, {path, limit: 1})).catch((error) => path && error.status === 404 ? null : Promise.reject(error));
  if (!entry) {
    const parentPage = await createSharedPage([token, ...path.split('/').slice(0, -1)]); // It fails if the link itself has ended.
    parentPage.querySelector('h1').after(createElement('p.card.error', {role: 'alert'}, `${getBaseName(path)} has been moved or deleted.`));
    return parentPage;
  }
  const {name, label, file, expires_at} = entry;
  const page = createElement('main.public.stack', {},
    createBrand(), createHeading(file.name || name), label && createElement('p', {}, label), createHint(`Shared read-only until ${formatTime(expires_at)}`), path && createBreadcrumbs(rootRoute, name, path));
  if (file.kind === 'file') {
    // The fragment keeps the media cache from serving parts of an earlier revision.
    const formatPreviewURL = ({file_id, time}) => `${formatURL(`${url}/content`, {path, file_id, preview: true})}#${time}`;
    page.append(
      createElement('div.card', {}, createPreview(file.name, file.size, formatPreviewURL(file))),
      createRow(createElement('a.button.primary', {href: formatURL(`${url}/content`, {path, file_id: file.file_id}), download: file.name}, `Download (${formatSize(file.size)})`)));
    const player = page.querySelector('audio, video');
    if (player) followRevisions(player, file, ({file_id}) => formatURL(url, {path, file_id}), formatPreviewURL);
    return page;
  }
  const readPage = (paging) => sendRequest('GET', formatURL(url, {path, ...paging})).then((listing) => ({...listing, files: listing.children}));
  const table = createTable({
    headings: ['Name', 'Size', 'Modified'],
    emptyText: 'No files.',
    load: (count) => readDirectory(count, readPage),
    renderCells: (child) => [
      createElement('a.name', {href: `${rootRoute}/${encodePath(joinPath(path, child.name))}`}, createFileLabel(child.name, child.kind)),
      child.kind === 'file' && formatSize(child.size),
      formatTime(child.time),
    ],
  });
  await table.refresh();
  page.append(createRow(createArchiveLink(formatURL(`${url}/archive`, {path, file_id: file.file_id}))), table.element);
  return page;
}
