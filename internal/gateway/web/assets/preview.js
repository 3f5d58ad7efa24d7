import {createElement, createHint} from './dom.js';
import {getMediaKind} from './format.js';

const MAX_TEXT_BYTES = 64 * 1024;

async function readTextPrefix(url, size) {
  const response = await fetch(url, {headers: {Range: `bytes=0-${MAX_TEXT_BYTES - 1}`}});
  const text = new TextDecoder('utf-8', {fatal: true}).decode(await response.arrayBuffer(), {stream: size > MAX_TEXT_BYTES});
  if (!response.ok || text.includes('\0')) throw new Error(`${url} is not readable as text`);
  return text;
}

/** Many browsers of phones have no embedded viewer, or show only the first page in it. */
const createPDFViewer = (name, url) => [
  navigator.pdfViewerEnabled ? createElement('iframe', {src: `${url.split('#')[0]}#navpanes=0&view=FitH`, title: name}) : createHint('This browser cannot show a PDF inside a page.'),
  createElement('a', {href: url, target: '_blank', rel: 'noopener'}, 'Open the PDF in a new tab'),
];

/** Displays the file at url. HTML appears as source text, and SVG in an img element, which runs no script. */
export function createPreview(name, size, url) {
  const container = createElement('div.preview');
  const showFallback = () => container.replaceChildren(createHint(size ? 'This browser cannot preview the file.' : 'The file is empty.'));
  const kind = getMediaKind(name);
  if (!size) {
    showFallback();
  } else if (/\.pdf$/i.test(name)) {
    container.append(...createPDFViewer(name, url));
  } else if (kind === 'image') {
    container.append(createElement('img', {src: url, alt: name, onerror: showFallback}));
  } else if (kind !== 'file') {
    const pictureHint = createHint('This browser finds no picture that it can decode in this file, as with ProRes. Download the file to watch it.');
    const checkPicture = ({target}) => target.videoWidth === 0 ? container.append(pictureHint) : pictureHint.remove();
    container.append(createElement(kind, {src: url, controls: true, playsinline: true, preload: 'metadata', 'aria-label': name, onerror: showFallback, onloadedmetadata: checkPicture}));
  } else {
    readTextPrefix(url, size).then((text) => container.append(createElement('pre', {tabindex: 0}, text, size > MAX_TEXT_BYTES && '\n…')), showFallback);
  }
  return container;
}
