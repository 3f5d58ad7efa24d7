const timeFormat = new Intl.DateTimeFormat(undefined, {dateStyle: 'medium', timeStyle: 'short'});
const SIZE_UNITS = ['B', 'kB', 'MB', 'GB', 'TB', 'PB'];
const MEDIA_PATTERNS = {
  image: /\.(avif|bmp|gif|jpe?g|png|svg|tiff?|webp)$/i,
  video: /\.(m4v|mov|mp4|webm)$/i,
  audio: /\.(flac|m4a|mp3|ogg|wav)$/i,
};

export const formatTime = (time) => time ? timeFormat.format(new Date(time)) : '';

export function formatSize(byteCount) {
  const exponent = Math.min(Math.floor(Math.log10(Math.max(byteCount, 1)) / 3), SIZE_UNITS.length - 1);
  return `${(byteCount / 1000 ** exponent).toFixed(exponent ? 1 : 0)}\u00a0${SIZE_UNITS[exponent]}`;
}

export const formatCount = new Intl.NumberFormat().format;

/** Returns the user who saved a revision, or the upload link through which it arrived. It mirrors api.ParseLinkOrigin. */
export function describeAuthor({user, device}) {
  const [, linkID, label, sender] = device?.match(/^link:([^:/]*)[^:]*:([^:]*):(.*)$/s) ?? [];
  if (!linkID) return user;
  return `${sender ? `“${sender}” through link` : 'Link'} “${decodeURIComponent(label) || linkID}” of ${user}`;
}

export const describeRevision = (file) => `Revision ${file.revision} by ${describeAuthor(file)}, ${formatTime(file.time)}`;

/** Orders numbers in names by value. */
export const compareNames = new Intl.Collator(undefined, {numeric: true}).compare;

export const encodePath = (path) => path.split('/').map(encodeURIComponent).join('/');

/** The route of a directory shows its listing, and that of a file its details. */
export const formatEntryRoute = (namespace, path) => `#/n/${namespace.id}/files/${encodePath(path)}`;

export const getBaseName = (path) => path.slice(path.lastIndexOf('/') + 1);

export const getParentPath = (path) => path.slice(0, Math.max(path.lastIndexOf('/'), 0));

export const joinPath = (...parts) => parts.filter(Boolean).join('/');

/** Returns "image", "video", "audio" or "file". */
export const getMediaKind = (path) => Object.keys(MEDIA_PATTERNS).find((kind) => MEDIA_PATTERNS[kind].test(path)) ?? 'file';
