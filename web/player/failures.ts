import { HttpError } from "../loader/index.js";

const MIN_RETRY_DELAY_SECONDS = 1;
const RESUMED_ELSEWHERE = "It was resumed in another tab or on another device.";

export class UnsupportedMediaError extends Error {}

/** The gateway works, but has answered 500 for a segment, as it does if its data is lost. The data may return. */
export class DamagedMediaError extends Error {}

export class UnderrunError extends Error {}

/** Another tab has started the same title. */
export class SupersededError extends Error {}

/** Returns whether the operation that threw `error` can succeed later without any action of the viewer. */
export function isTransient(error: unknown): boolean {
  if (error instanceof HttpError) return error.status >= 500 || [408, 429].includes(error.status);
  return !(error instanceof UnsupportedMediaError || error instanceof SupersededError);
}

/** Returns null unless `error` says that the title is outside its availability window, which no retry changes. */
export function describeWindow(error: unknown): string | null {
  const bound =
    error instanceof HttpError && / (is not available before|was available until) (\S+Z)$/.exec(error.message);
  if (!bound) return null;
  const remedy = bound[1].endsWith("before") ? "Come back then." : "Ask your provider whether it will return.";
  return `The title ${bound[1]} ${new Date(bound[2]).toLocaleString()}. ${remedy}`;
}

/** Returns the cause and the remedy, for a viewer. */
export function describeFailure(error: unknown): string {
  if (error instanceof UnsupportedMediaError) return "This browser cannot decode it. Use another browser or device.";
  if (error instanceof DamagedMediaError) return "This part of it is damaged. Skip ahead, and tell your provider.";
  if (error instanceof SupersededError) return RESUMED_ELSEWHERE;
  if (error instanceof HttpError && error.code === "resource_exhausted") {
    if (error.message.includes("the URL already has"))
      return "This link is playing on too many devices. Stop one, and keep this page open: it tries again by itself.";
    return "The service is full. Keep this page open: it tries again by itself.";
  }
  if (!(error instanceof HttpError) || isTransient(error)) {
    return "The service is not responding. Check your connection and keep this page open: it tries again by itself.";
  }
  if (error.status === 401) return "This link has expired or is not valid. Get a new link from your provider.";
  if (error.status === 404) return "It has been removed from the catalog. Choose another title.";
  if (error.message.endsWith("resumed by another viewer")) return RESUMED_ELSEWHERE;
  if (/^stream \w+ was revoked$/.test(error.message)) {
    return "Your account is playing on too many devices, or your provider has stopped this playback. You can try again.";
  }
  const windowText = describeWindow(error);
  if (windowText !== null) return windowText;
  if (error.status === 403) return "Your provider has revoked the access. Ask your provider for a new link.";
  return `Report this error to your provider: ${error.message}.`;
}

/** The delay is partly random, so that the viewers of a failed server do not all return at once. */
export function waitBeforeRetry(error: unknown): Promise<void> {
  const seconds = Math.max(MIN_RETRY_DELAY_SECONDS, error instanceof HttpError ? error.retryAfterSeconds : 0);
  return new Promise((resolve) => setTimeout(resolve, 1000 * (seconds + Math.random())));
}
