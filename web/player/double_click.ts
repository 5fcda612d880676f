/**
 * Cancels the later clicks of a double click if they hit another element than the first. A click can scroll the page,
 * add cards or close a message, which moves something that the viewer never aimed at under the pointer.
 */
export function cancelDisplacedClicks(): void {
  let firstTarget: EventTarget | null = null;
  const checkEvent = (event: MouseEvent): void => {
    if (event.detail <= 1) {
      firstTarget = event.target;
    } else if (event.target !== firstTarget) {
      event.preventDefault();
      event.stopPropagation();
    }
  };
  for (const type of ["mousedown", "click", "dblclick"] as const) addEventListener(type, checkEvent, { capture: true });
}
