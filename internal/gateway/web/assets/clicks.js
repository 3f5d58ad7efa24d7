// @ts-check
// Recognizes a click that was aimed at something that is no longer under the pointer.

const REACTION_TIME_MS = 500;

/** @type {WeakMap<EventTarget, number>} */
const shiftTimes = new WeakMap();

/**
 * Records that row has taken the position of another item.
 * @param {Element} row
 */
export const recordShift = (row, time = performance.now()) => shiftTimes.set(row, time);

/**
 * Reports whether event continues a double click, or hits a row that has only just moved there. A key press has detail 0.
 * @param {MouseEvent} event
 */
export function isStrayClick(event) {
  const hasJustShifted = (/** @type {EventTarget} */ target) => performance.now() - (shiftTimes.get(target) ?? -Infinity) < REACTION_TIME_MS;
  return event.detail > 1 || (event.detail === 1 && event.composedPath().some(hasJustShifted));
}
