// @ts-check
// Error messages for people. The API's own are written for programs.

/** @type {[string, RegExp, string][]} The code, a pattern of the detail, and the replacement of both. */
const TRANSLATIONS = [
  ['conflict', /^(".*") exists with revision \d+, and base_revision is 0$/s, '$1 already exists.'],
  ['conflict', /^(".*") (exists with revision|has no open mark).*/s, '$1 has changed since it was shown, so nothing was done. Look at it again.'],
  ['conflict', /^the parent with file ID.*/s, 'The folder has been deleted, so nothing was done.'],
  ['conflict', /^file ID.*/s, 'The file or folder has been deleted or restored since it was shown, so nothing was done.'],
  ['not_found', /^file ID.*/s, 'The file or folder has been deleted.'],
  ['not_found', /^(".*") does not exist at seq \d+$/s, '$1 does not exist. It may have been moved or deleted.'],
  ['quota_exceeded', /^the change does not fit.*/s, 'The namespace is full. An administrator can raise its quota, or purge old versions.'],
  ['namespace_archived', /.*/s, 'The namespace is archived, and read-only until an owner unarchives it.'],
  ['history_mismatch', /.*/s, 'The server has been restored from a backup, so nothing was done. Reload the page and try again.'],
];

/** @param {{code?: string, message: string}} error */
export function describeError({code, message}) {
  const [, pattern, replacement] = TRANSLATIONS.find(([expectedCode, expectedDetail]) => code === expectedCode && expectedDetail.test(message)) ?? [];
  return pattern ? message.replace(pattern, replacement ?? '') : message;
}
