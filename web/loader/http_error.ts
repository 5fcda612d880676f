const RETRIED_STATUSES = [408, 409, 429];

/** An error response of a gateway. */
export class HttpError extends Error {
  constructor(
    message: string,
    readonly status: number,
    /** The API's error code, such as `data_loss`; empty if the response has none. */
    readonly code: string,
    readonly retryAfterSeconds: number,
  ) {
    super(message);
    this.name = "HttpError";
  }
}

export async function readHttpError(response: Response): Promise<HttpError> {
  const { error } = (await response.json().catch(() => ({}))) as { error?: { code: string; message: string } };
  const message = error?.message ?? `the gateway answered with status ${String(response.status)}`;
  return new HttpError(message, response.status, error?.code ?? "", Number(response.headers.get("retry-after")) || 0);
}

/** Returns the HTTP status of `error`, or 0 if no response has caused it. */
export function getErrorStatus(error: unknown): number {
  return error instanceof HttpError ? error.status : 0;
}

/** Returns whether another attempt, at any gateway, would get the same error status. */
export function isFinalStatus(status: number): boolean {
  return status <= 500 && !RETRIED_STATUSES.includes(status);
}

export function createAbortError(): DOMException {
  return new DOMException("the request was aborted", "AbortError");
}
